# restart_applies_refused_file_after_second_failure
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A refused capacity was applied by a restart after a second reload had failed for another cause, or after a crash during the first.
- **Cause:** The second failure replaced the record by one without the refused settings. Before a verdict there was no record.
- **Fix:** A refusal stays until a file is accepted or another is refused, also across restarts. A reload that changes links first activates the spare record; see `full_disk_restart_applies_refused_file`.
- **Test:** `test_a_refusal_outlasts_a_later_failed_reload` and `test_a_crash_before_the_verdict_does_not_apply_the_file` in `tests/lab/test_daemon.py`.
