# restore_drops_drain_of_renamed_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restore left out the drain of a link that had been renamed.
- **Cause:** The backup had the name under which the drain was saved.
- **Fix:** `export` writes the links that the drain covers now. `apply` follows a rename after the export by the backup's topology, and `--prune` keeps a drain under its old name. Routers do not say which drain covers a link, so if an SRLG's drain covers the renamed link too, its parallel links in drained SRLGs are also written.
- **Test:** `test_backup_has_the_drain_of_a_renamed_link` in `tests/lab/test_backups.py`.
