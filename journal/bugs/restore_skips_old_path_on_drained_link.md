# restore_skips_old_path_on_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restored tunnel skipped its old, drained path, and took the only path of another tunnel of the backup.
- **Cause:** No suggested route could use a drained element.
- **Fix:** The path of a restore may. The tunnel then waits 5 s before it tries to leave the drain, so that the other tunnels of the backup get their paths first.
- **Test:** `Outages.RestoredTunnelsKeepTheirOldPathsAlthoughOneIsDrained` in `tests/scenarios/restoration/outage_test.cc`.
