"""The record of a router with 157 links does not cross a full link of 64 kbit/s in 10 s (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(6041577, "which evidence fills"))
