"""Three resets of a replica's session in a row raise the alarm for a replica of 0.1.0 (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(6023659, "as release 0.1.0 does"))
