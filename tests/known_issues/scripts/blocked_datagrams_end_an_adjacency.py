"""An adjacency ends when its datagrams are suddenly blocked, although its stream works (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(18235765, "the lease expired"))
