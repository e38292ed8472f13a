# down_tunnel_preempts_after_incomplete_restore
Status: open
- **Found by:** a developer, a model, with `RandomRestores`.
- **Symptom:** In 4 of 8,000 fresh random restores over full networks, a working tunnel is preempted. It was 10 of 8,000 other seeds.
- **Cause:** A tunnel of a higher priority is down before the restore, or its row has no free path. The command's model misses a race, such as a partner's move or the end of a hold, after which that tunnel preempts.
- **Fix:** Partial. Down tunnels are held during the restore, and deletions, rows and each round of moves are checked against a model that runs the races in random orders. A row for which the model has a free path cannot preempt. See [restore-releases.md](../restore-releases.md#stopping-at-any-step).
- **Cost:** While a tunnel is held, all rows wait for the plan, and each of its checks takes up to about 50 ms more for the random orders.
- **Test:** `BlockedPreemptions.*` and `KnownSeedRestores.*`. `KnownSeedRestores.StillLetAHeldTunnelOrASecondWritePreempt` expects the remaining failures.
