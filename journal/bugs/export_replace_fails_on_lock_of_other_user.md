# export_replace_fails_on_lock_of_other_user
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After one export by root, each `export --replace` by the directory's owner failed with "Permission denied".
- **Cause:** The lock file belonged to the first user, and was opened for writing.
- **Fix:** It is readable by all whatever the umask, and a user without write access locks it read-only. An error names the file.
- **Test:** `NeedsNoWriteAccessToTheLockFile` in tests/unit/formats/backup/backup_test.cc.
