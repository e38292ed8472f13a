# dry_run_swaps_pair_over_path_of_second_backup
Status: open, as a case of dry_run_omits_moves_of_other_tunnels
- **Found by:** the tester `consumers`, a model.
- **Symptom:** On an empty network, the dry run passed the rows of a primary and of one of its two backups. The real run refused the backup's.
- **Cause:** The model asks whether some sequence of moves serves both rows. The head-end serves each row as it can, and the primary's row keeps the path that the backup needs.
- **Fix:** None for the verdict. The dry run lists both rows as uncertain, as in every chain with several changes.
- **Test:** tests/known_issues/scripts/dry_run_swaps_pair_over_path_of_second_backup.py, an expected failure.
