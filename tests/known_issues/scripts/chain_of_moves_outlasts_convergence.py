"""Moves that cause each other end too late for the databases to agree with the ledgers in 10 s (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(9328464, "the database gives"))
