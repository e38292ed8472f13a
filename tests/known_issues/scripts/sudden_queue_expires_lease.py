"""A lease expires on a link that has a queue of 225 ms, which an adjacency should survive.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(21341530, "the lease expired"))
