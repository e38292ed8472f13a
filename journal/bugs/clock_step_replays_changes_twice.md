# clock_step_replays_changes_twice
Status: fixed
- **Found by:** a model that tested the fix of [crash_starts_outage_before_tunnel_creation](crash_starts_outage_before_tunnel_creation.md), which had caused it.
- **Symptom:** After a step of -15 s and a restart, a tunnel that had existed for 8 s read 16 s in service.
- **Cause:** The step moved the file's rows but not the change records, so the replay took stored changes for later ones.
- **Fix:** The file keeps the name and the uncorrected time of its last change, and the replay starts after that record.
- **Test:** `OutageStoreTest.ChangesFromBeforeAStepOfTheClockAreNotReplayed` in tests/unit/daemon/outages/outage_store_test.cc.
- **Cost:** A table `last_change`, which 0.3.0 ignores.
