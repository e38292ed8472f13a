"""About 75 routers that start on one core are not ready after 2 s.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(19863837, "is not ready although it has its quorum"))
