# refused_row_between_swaps_blocks_every_swap
Status: fixed
- **Found by:** a developer, a model, repeating a restore of 4,000 tunnels on 60 routers.
- **Symptom:** In 2 of 8 runs, `apply --return-to-paths` swapped nothing, left about 100 tunnels off their paths, and exited with 1.
- **Cause:** A working tunnel whose row was refused may not swap. The plan moved it after one cycle, and let another cycle take its old path. It then counted as a member of the swap, which ruled out the whole swap.
- **Fix:** A plan with swaps makes room for such a tunnel, but leaves it on its present paths. A later round moves it.
- **Test:** `BackupRestores.RefusedRowBetweenTwoSwapsBlocksNeither`.
