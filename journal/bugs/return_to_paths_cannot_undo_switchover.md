# return_to_paths_cannot_undo_switchover
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a switchover, `--return-to-paths` exited with 1 and moved nothing.
- **Cause:** The plan counted the tunnel's own standby as another tunnel's reservation.
- **Fix:** The plan counts both paths as the tunnel's own, and the head-end returns to its standby's route by a switch.
- **Test:** `BackupRestores.ReturnToPathsUndoesASwitchover` in tests/unit/cli/tunnel/restore_test.cc, and `RestoreWrites.ReturnToTheStandbyPathIsASwitch`.
