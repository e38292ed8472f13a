# changed_backup_file_disables_checksums
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A byte order mark in `missing-routers.csv` turned the checksums off, and `--prune` deleted by a truncated table.
- **Cause:** Any header but today's counted as that of 0.1.0.
- **Fix:** Only the exact header of 0.1.0 outranks existing checksums, since that release leaves stale ones behind. And `--prune` deletes nothing by an unverified backup.
- **Test:** `Backup.VerifiesTheChecksumsAlsoIfTheHeaderOfMissingRoutersHasChanged` in `tests/unit/formats/backup/backup_test.cc`.
