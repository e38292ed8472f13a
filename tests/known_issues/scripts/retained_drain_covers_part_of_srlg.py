"""A drain whose advertisers are unreachable stays on only some links of its SRLG (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(58203660, "although one of its SRLGs is"))
