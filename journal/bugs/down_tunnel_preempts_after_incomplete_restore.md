# down_tunnel_preempts_after_incomplete_restore
Status: open
- **Found by:** a developer, a model, with `RandomRestores`.
- **Symptom:** In 5 of the latest 3,000 random restores over full networks, a working tunnel was preempted.
- **Cause:** A tunnel of a higher priority is down before the restore, or its row has no free path. The command's model misses a race, such as a partner's move or the end of a hold, after which that tunnel preempts.
- **Fix:** Partial. Down tunnels are held during the restore, and deletions, changes of up tunnels and each round of moves are checked against a model, which also builds the missing standby paths. While a tunnel is held, such changes come after the first writes. See [restore-releases.md](../restore-releases.md#stopping-at-any-step).
- **Test:** `BlockedPreemptions.*` and `KnownSeedRestores.Foresee*`. `KnownSeedRestores.StillLetAHeldTunnelOrASecondWritePreempt` expects the remaining failures.
