# export_applies_timers_of_one_end_to_both
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A backup had the short timers of one end of a link, which the link did not use.
- **Cause:** An end without its own timers counted as 0 in the maximum.
- **Fix:** It counts as the default. A router's own `[timers]` are no part of a backup.
- **Test:** `test_export_omits_short_timers_that_only_one_end_has` in tests/lab/test_tables.py.
