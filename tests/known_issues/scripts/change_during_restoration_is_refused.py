"""A change of a tunnel that is restored meanwhile gets 409, although its head-end's own link has room.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(19837619, "a path had room throughout"))
