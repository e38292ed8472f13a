# export_omits_drain_of_removed_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The backup lacked the drain of a removed link while a parallel link was drained.
- **Cause:** The fix of restore_drops_drain_of_renamed_link took the parallel link for its new name.
- **Fix:** A link with its own drain is no candidate, and the saved name stays unless the rename is certain.
- **Test:** `test_backup_has_the_drain_of_a_removed_link_beside_a_drained_one` in `tests/lab/test_backups.py`.
