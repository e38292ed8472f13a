"""A tunnel whose first link ends during its head-end's restart goes down as `constraint_violation`.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(19821172, "lost its path by constraint_violation"))
