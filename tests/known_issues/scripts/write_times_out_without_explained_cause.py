"""A write gets 503 amid many faults, and the checker finds none that explains it.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(86010878, "no fault explains the error timeout"))
