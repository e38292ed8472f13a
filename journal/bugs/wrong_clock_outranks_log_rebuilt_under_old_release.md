# wrong_clock_outranks_log_rebuilt_under_old_release
Status: open, with no possible fix
- **Found by:** a developer, a model, while fixing `first_start_under_wrong_clock_outranks_rebuilt_log`.
- **Symptom:** 0.2.0 wrote a log under a clock that was ahead, and later rebuilt it. After the upgrade, disks from before the rebuild overwrite the rebuilt log.
- **Cause:** 0.2.0 stored no origin, so the two logs look like one, whose highest epoch wins.
- **Fix:** None. Every header was written by 0.2.0, and they equal those of one log whose two other disks were rolled back. There the same choice is the only
  right one, and a stop would also stop every start after a rollback. The risk ends once the owner has started at a time later than the wrong one, if the
  old log was never recovered.
- **Test:** `tests/known_issues/scripts/wrong_clock_outranks_log_rebuilt_under_old_release.py`, expected to fail.
