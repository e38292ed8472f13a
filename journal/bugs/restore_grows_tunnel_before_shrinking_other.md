# restore_grows_tunnel_before_shrinking_other
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that was up in the backup stayed down after a restore on the same topology.
- **Cause:** A tunnel grew, and left its path, before another had shrunk.
- **Fix:** Decreases go first, then changes that leave another path, then the rest.
- **Test:** `test_restore_releases_bandwidth_before_it_takes_any` in `tests/lab/test_backups.py`.
