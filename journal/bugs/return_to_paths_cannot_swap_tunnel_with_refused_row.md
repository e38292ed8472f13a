# return_to_paths_cannot_swap_tunnel_with_refused_row
Status: open for a refused row that changes more than the priority and the bandwidth, and for steps that are not safe to stop after. Fixed otherwise
- **Found by:** a developer, a model, repeating a restore of 4,000 tunnels on 60 nearly full routers.
- **Symptom:** In 7 of 19 runs, `apply --return-to-paths` left 3 to 209 tunnels off their paths, and exited with 1. In five of them a row stayed refused, and nearly no tunnel swapped.
- **Cause:** Only a tunnel that had its row's values could swap. If the row of a working tunnel needed a swap to fit, no cycle through that tunnel was resolved.
- **Fix:** Once no other step is left, a tunnel whose row only raises its bandwidth or changes its priority swaps with its saved values, and its row follows. Allowing that at once also swapped the tunnel that `RefusedRowBetweenTwoSwapsBlocksNeither` keeps up. The large restore was not repeated.
- **Open:** Of 1,212 random restores with `--return-to-paths --prune` and without a cut or a drain, 45 end with status 1. In two that were traced, the plan stopped after it had released a tunnel, probably because the next release could have let a tunnel preempt after an interruption.
- **Test:** `BackupRestores.TunnelWhoseIncreaseIsRefusedSwapsFirst`. `BackupRestores.StillCannotSwapATunnelWhoseRowChangesAConstraint` expects the failure.
