"""The P3 checker counts a deadline from a pause that ended without a loss, if later faults overlap it.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(19500005, "reserves 0 Mbit/s for it"))
