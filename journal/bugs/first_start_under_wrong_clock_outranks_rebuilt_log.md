# first_start_under_wrong_clock_outranks_rebuilt_log
Status: open
- **Found by:** a developer, a model, while fixing `epoch_of_wrong_clock_outranks_rebuilt_log`.
- **Symptom:** A log began under a clock that was ahead, and was rebuilt before that time. All its routers restart, two of them on their earlier disks. The old log overwrites the rebuilt one.
- **Cause:** Origin, epoch and index of the old log are all higher, and no replica is caught up. The headers equal those of a rebuilt log beside two disks of its predecessor under right clocks.
- **Fix:** No rule can choose between the two. Not tried: stopping at every tie of two origins, which would also stop the case with right clocks, which repairs itself today.
- **Test:** `tests/known_issues/scripts/first_start_under_wrong_clock_outranks_rebuilt_log.py`, expected to fail.
