# stalled_disk_blocks_all_reloads
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a refused reload on a stalled disk, no later reload ran, so a revoked token stayed valid.
- **Cause:** The verdict waited without limit for the sync of `refused-reload.toml`, and reloads run one at a time.
- **Fix:** `ReloadRecorder` writes on one thread and syncs on another, and a verdict waits at most 2 s for it. A revoked token also stayed valid if another secret or the certificate was unreadable; each is now applied by itself.
- **Test:** `test_a_stalled_disk_blocks_no_reload` and `test_an_unreadable_key_does_not_keep_a_revoked_token_valid` in `tests/lab/test_daemon.py`.
