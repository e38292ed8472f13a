# interrupted_export_replace_leaves_no_usable_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After Ctrl-C during `export --replace`, `apply` refused the directory.
- **Cause:** The reader did not know the staging directory.
- **Fix:** Removing the old `drains.csv` commits the staged files, and the reader then prefers them. Signals wait until the files are moved. Exchanging whole directories was rejected: it fails for a mount point, and moves the user's other files.
- **Test:** `Backup.ReadsAndKeepsAReplacementThatWasInterruptedAfterAnyFile` in `tests/unit/formats/backup/backup_test.cc`.
