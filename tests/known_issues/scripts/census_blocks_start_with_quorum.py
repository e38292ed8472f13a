"""A router on a lost disk stays not ready, although it has its quorum (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(71000632, "since the own disk is empty or old"))
