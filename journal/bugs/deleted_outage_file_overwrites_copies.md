# deleted_outage_file_overwrites_copies
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** A running head-end whose `outages.db` was deleted sometimes started an empty file, which overwrote all copies.
- **Cause:** A file that the comparison could not read passed, since the store was expected to fail on it too. But the writer was just creating that file, for a heartbeat.
- **Fix:** A session starts only on the position that was compared, and otherwise fails, which repeats the comparison. A heartbeat creates no file.
- **Test:** `OutageStoreTest.SessionStartsOnlyOnTheFileThatWasCompared`.
