# restore_drops_standby_path_and_exits_with_zero
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restore released the standby of a tunnel that had one before and in the backup, and exited with 0.
- **Cause:** A restore needed no pair, and the command looked only at active paths.
- **Fix:** The write keeps a pair or is refused. The plan makes room for a missing standby as for a path, and one that stays missing gives status 1.
- **Test:** `BackupRestores.StandbyGetsItsBandwidthBack` and `MissingStandbyIsReported` in tests/unit/cli/tunnel/restore_test.cc.
