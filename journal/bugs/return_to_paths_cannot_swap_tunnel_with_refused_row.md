# return_to_paths_cannot_swap_tunnel_with_refused_row
Status: open
- **Found by:** a developer, a model, repeating a restore of 4,000 tunnels on 60 nearly full routers.
- **Symptom:** In 7 of 19 runs, `apply --return-to-paths` left 3 to 209 tunnels off their paths, and exited with 1. In five of them a row stayed refused, and nearly no tunnel swapped.
- **Cause:** Only a tunnel that has its row's values may swap. If the row of a working tunnel needs a swap to fit, no cycle through that tunnel is resolved. The runs that left few tunnels are not explained.
- **Fix:** None. `experiments/swap-before-increase.patch` lets a tunnel whose row only raises its bandwidth swap first. It solves the test's case, and three large runs on a busy machine left 0, 3 and 8 tunnels. But it also swaps the tunnel that `RefusedRowBetweenTwoSwapsBlocksNeither` keeps up. The next step is to allow such a swap only once no other is left.
- **Test:** `BackupRestores.StillCannotSwapATunnelWhoseIncreaseIsRefused` expects the failure.
