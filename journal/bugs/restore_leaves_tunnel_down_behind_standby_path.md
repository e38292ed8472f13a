# restore_leaves_tunnel_down_behind_standby_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restored tunnel stayed down because another tunnel's standby had moved onto its path.
- **Cause:** The plan read only active paths.
- **Fix:** The plan moves a standby back to its path. It releases one that the backup lacks, with `restore.hold_down_standby`.
- **Test:** `BackupRestores.StandbyOffItsPathMakesRoom` and `StandbyThatTheBackupLacksMakesRoom` in tests/unit/cli/tunnel/restore_test.cc.
