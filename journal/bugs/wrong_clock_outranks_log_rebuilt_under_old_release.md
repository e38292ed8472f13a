# wrong_clock_outranks_log_rebuilt_under_old_release
Status: fixed: the right log cannot be chosen, but nothing is lost
- **Found by:** a developer, a model, while fixing `first_start_under_wrong_clock_outranks_rebuilt_log`.
- **Symptom:** 0.2.0 wrote a log under a clock that was ahead, and later rebuilt it. After the upgrade, disks from before the rebuild overwrite the rebuilt log.
- **Cause:** 0.2.0 stored no origin, so the two logs look like one, whose highest epoch wins.
- **Fix:** The headers equal those of one log whose two other disks were rolled back, so no rule can choose. The first conclusion, that no fix exists, was wrong: it only asked which log wins.
  - While the winning epoch is ahead of the clock and a copy without an origin differs, the start stops. The test has no tolerance, since the stop ends by itself when the clock passes the epoch.
    Caught-up replicas of the winner alone lift it. Otherwise a log whose clock was once years ahead would stop at every start with an outdated replica.
  - Afterwards, and in a recovery, each holder saves the differing requests as a backup before the transaction that replaces them, and raises `log_entries_overwritten`. If the backup cannot be written, neither is the state.
    A backup, unlike one table, also holds drains. It is marked as partial, so that `apply --prune` refuses it.
  - A replica that merely lags would raise that alarm at each restart of its owner, with deleted tunnels to restore. So the header lists the positions of the last 16 states that the log has continued, and a prefix of one saves nothing.
    The first fix sent only the latest of those positions, so a copy that was two starts old got a needless backup: see [log-states.md](../log-states.md).
  - Giving these logs an origin now was rejected: their own disks from before the upgrade would then read as another log, and stop starts that repair themselves today.
- **Test:** `RebuildWithoutOriginTest` in tests/unit/core/request_log/copy_identity_test.cc, and `StoreTest.OverwrittenEntriesBecomeABackupBeforeTheirRowsChange`. Once with the programs of 0.2.0 under
  faketime: the start stopped, and after `recover`, `apply` restored the tunnel and the drain from the backup.
