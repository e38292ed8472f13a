# fetched_outages_shift_after_upgrade
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** After an upgrade from 0.3.0, the first fetch of an outage file within the same boot moved all its records into the past.
- **Cause:** Only the heartbeat named the monotonic clock of a migrated file, and a copy has none. The start looked like a new boot with a slow clock.
- **Fix:** Each session writes its clock to the file.
- **Test:** `OutageReplication.FetchAfterAnUpgradeKeepsTheTimes`.
