# full_disk_restart_applies_refused_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A file that was refused while the disk was full was applied by the next restart.
- **Cause:** The record was written once, and a failure was only logged.
- **Fix:** The router keeps `refused-reload.spare`, a record that refuses every change of the settings. A refusal first renames it, which needs no space, and then writes the exact record until that succeeds. On a disk that refuses even the rename, only the repetition helps.
- **Test:** `test_a_refusal_during_a_disk_fault_outlasts_a_crash` and `test_a_refusal_is_recorded_with_its_cause_once_space_returns` in `tests/lab/test_daemon.py`.
