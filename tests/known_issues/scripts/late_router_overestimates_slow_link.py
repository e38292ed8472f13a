"""A router that runs late probes a link of 256 kbit/s with a frame that ends its adjacency (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
from exploration_support import explore_seed
from map_support import exit_with_verdict

exit_with_verdict(lambda: explore_seed(5049231, "no fault explains the loss"))
