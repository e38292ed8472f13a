# concurrent_exports_destroy_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two overlapping runs of `export --replace` left no usable backup.
- **Cause:** They shared the staging directory without a lock.
- **Fix:** Writers and readers lock the directory. An export also refuses to replace a different backup that appeared while it read the network.
- **Test:** `Backup.StaysCompleteUnderConcurrentWriters` and `Backup.KeepsABackupThatWasWrittenWhileTheNetworkWasRead` in `tests/unit/formats/backup/backup_test.cc`.
