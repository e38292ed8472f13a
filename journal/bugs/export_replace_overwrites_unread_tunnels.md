# export_replace_overwrites_unread_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A partial export through `--api` dropped the tunnels of a router two hops away.
- **Cause:** Only the routers that were known to be missing were protected.
- **Fix:** A partial export, or one of another network, protects every router of the old backup that it did not read.
- **Test:** `Backup.KeepsTheDataOfEveryRouterThatWasNotRead` in `tests/unit/formats/backup/backup_test.cc`.
