# partial_export_overwrites_silent_drains
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A partial export dropped a silent router's drain from the backup.
- **Cause:** The check read only the old tunnels.
- **Fix:** It also protects the drains and the link settings of unread routers.
- **Test:** `Backup.KeepsTheDataOfEveryRouterThatWasNotRead` in `tests/unit/formats/backup/backup_test.cc`.
