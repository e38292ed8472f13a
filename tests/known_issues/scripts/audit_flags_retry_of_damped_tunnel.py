"""A head-end reports pending work in a quiet network, just after a congested link's retry (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(21132812, "has pending work"))
