# restart_during_reload_applies_refused_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that was killed during a reload started with the file that it would have refused.
- **Cause:** The record was written only after the verdict.
- **Fix:** See `restart_applies_refused_file_after_second_failure`.
- **Test:** `test_a_crash_before_the_verdict_does_not_apply_the_file` in `tests/lab/test_daemon.py`.
