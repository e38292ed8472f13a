# down_tunnel_preempts_after_incomplete_restore
Status: open
- **Found by:** a developer, a model, with `RandomRestores`.
- **Symptom:** In about one of 600 random restores over full networks, a working tunnel was preempted after the command had ended.
- **Cause:** A tunnel of a higher priority was down before the restore. The restore freed a part of its path, and was then interrupted or met a row that did not fit. Like any down tunnel, it then preempted for the rest.
- **Fix:** Such tunnels are held during the restore, and each round of moves is checked for this. The first writes are not. See [restore-releases.md](../restore-releases.md#stopping-at-any-step).
- **Test:** `KnownSeedRestores.StillLetAHeldTunnelPreemptAfterAnInterruption` expects the failure.
