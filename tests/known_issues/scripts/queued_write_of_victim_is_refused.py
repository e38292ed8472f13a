"""A write that would fit is refused while a restoration claims its tunnel as a victim (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(41019279, "although the database shows room there"))
