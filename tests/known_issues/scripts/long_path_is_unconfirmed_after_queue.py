"""A working tunnel of 53 links reads `unconfirmed` for milliseconds, seconds after a queue has ended.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(70613364, "lost its path by unconfirmed"))
