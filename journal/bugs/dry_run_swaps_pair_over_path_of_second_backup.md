# dry_run_swaps_pair_over_path_of_second_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On an empty network, the dry run passed the rows of a primary and of one of its two backups. The real run refused the backup's.
- **Cause:** The model asks whether some sequence of moves serves both rows. The head-end serves each row as it can, and the primary's row keeps the path that the backup needs.
- **Fix:** The dry run serves each row as the head-end does: see [dry-run-model](../dry-run-model.md).
- **Test:** `DryRuns.PrimaryCannotMoveOntoThePathOfItsSecondBackup` in tests/unit/cli/tunnel/dry_run_test.cc.
