# export_replace_empties_user_events
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `export --replace` emptied the events that a user had added to a backup.
- **Cause:** It replaced `events.jsonl` like its own files.
- **Fix:** It writes the file only if neither it nor its compressed form exists.
- **Test:** `Backup.KeepsTheUsersEvents` in `tests/unit/formats/backup/backup_test.cc`.
