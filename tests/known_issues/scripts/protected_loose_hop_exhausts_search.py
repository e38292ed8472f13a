"""A protected request with a loose hop and admin groups reaches the effort limit without a verdict.

Expected: the seed passes. A change of the routers' timing can hide the bug from it.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(19848090, "no fault explains the error timeout"))
