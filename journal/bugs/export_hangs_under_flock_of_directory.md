# export_hangs_under_flock_of_directory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `flock DIR pomona export DIR --replace` never ended.
- **Cause:** The fix of concurrent_exports_destroy_backup locked the directory itself.
- **Fix:** It locks the file `.pomona-lock`, which stays in the directory.
- **Test:** `test_export_does_not_wait_for_the_callers_lock_on_the_directory` in `tests/lab/test_backups.py`.
