# truncated_old_backup_is_pruned
Status: fixed
- **Found by:** a review of the journal, by a model.
- **Symptom:** `apply --prune` of a backup of 0.1.0 that was cut between two rows deleted the tunnels after the cut.
- **Cause:** Such a backup has nothing that shows the cut.
- **Fix:** `--prune` refuses to delete by it. The cost: pruning by an intact one takes a second command, with its `tunnels.csv`.
- **Test:** `test_prune_deletes_nothing_by_a_backup_without_checksums` in `tests/lab/test_backups.py`.
