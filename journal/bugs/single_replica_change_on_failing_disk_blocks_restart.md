# single_replica_change_on_failing_disk_blocks_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router accepted the replacement of its only replica while its disk was full, or while it stored an earlier replacement. After a restart it stayed not ready.
- **Cause:** The record of the accepted set never reached the disk, or the earlier change overwrote it.
- **Fix:** A failing disk refuses a change that needs that record, and each write of the own state is followed by the record.
- **Test:** `FailingDiskRefusesAChangeThatItMustRecord` and `SecondReplacementOfTheOnlyReplicaSurvivesARestart` in tests/unit/core/request_log/replica_change_test.cc.
