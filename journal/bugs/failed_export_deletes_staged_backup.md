# failed_export_deletes_staged_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A failed export deleted the staged files of an interrupted one, and with them the only backup.
- **Cause:** It reused the staging directory without finishing the earlier replacement.
- **Fix:** A writer first moves the committed files in.
- **Test:** `Backup.ReadsAndKeepsAReplacementThatWasInterruptedAfterAnyFile` in `tests/unit/formats/backup/backup_test.cc`.
