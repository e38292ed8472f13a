# refused_row_between_swaps_blocks_every_swap
Status: fixed
- **Found by:** a developer, a model, reading the planner for [an incomplete return](return_to_paths_cannot_swap_tunnel_with_refused_row.md). This was not its main cause.
- **Symptom:** `apply --return-to-paths` swapped nothing, and exited with 1, although two swaps were possible.
- **Cause:** A working tunnel whose row was refused may not swap. The plan moved it after one cycle, and let another cycle take its old path. It then counted as a member of the swap, which ruled out the whole swap.
- **Fix:** A plan with swaps makes room for such a tunnel, but leaves it on its present paths. A later round moves it.
- **Test:** `BackupRestores.RefusedRowBetweenTwoSwapsBlocksNeither`.
