# head_end_restart_drops_last_paths
Status: fixed
- **Found by:** A model, on real processes. It also covers `restart_ends_hold_down`, `restart_resets_link_damping`, `loss_after_restart_clears_unstable_link`, `second_restart_moves_unrelated_tunnel` and `restart_resets_age_of_load_sample`.
- **Symptom:** After a restart, down tunnels lost their last paths and stayed down, a hold-down ended, the next loss made an unstable link stable, and a second restart moved tunnels.
- **Cause:** The handover had only what keeps an LSP up. A down tunnel was loaded as after a crash, and any scheduled review became a reoptimization of all tunnels.
- **Fix:** It now has each restoration, reason, penalty, load, damper and scheduled move: see [the design](../restart.md#a-restart-changes-nothing).
- **After a crash:** a down tunnel's [earlier path](../earlier-paths.md) is saved too. The test is `EarlierPath.OfADownTunnelOutlivesACrash`.
- **Test:** `RestartDifferential`, `HandoverFields`, `Restart.KeepsAHoldDown`, `Restart.KeepsTheDampingOfALink` and `Restart.StartsNoReoptimizationWhileAStandbyPathIsMissing` fail without the fix.
