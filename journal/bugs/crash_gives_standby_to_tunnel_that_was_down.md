# crash_gives_standby_to_tunnel_that_was_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After all routers had stopped and started, a tunnel that had been down took the bandwidth of a standby path. No release had this bug.
- **Cause:** For 30 s after a start, every standby counted as new.
- **Fix:** Only an LSP that has left its earlier path gives way.
- **Test:** `ClaimedLink.KeepsTheStandbyThatHadItBeforeAllRoutersStopped`.
