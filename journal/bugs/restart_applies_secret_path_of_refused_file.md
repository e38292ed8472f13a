# restart_applies_secret_path_of_refused_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a refused reload with a misspelled `network_key_file`, the router could not restart.
- **Cause:** The kept configuration took the refused file's secret paths unconditionally.
- **Fix:** It takes each path of the refused file only if that secret, or that certificate, can be loaded.
- **Test:** `test_a_restart_does_not_use_a_missing_secret_of_a_refused_file` in `tests/lab/test_daemon.py`.
