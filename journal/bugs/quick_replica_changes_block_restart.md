# quick_replica_changes_block_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a second replica change during the first, a restart stayed not ready.
- **Cause:** The completion of the first change cleared the record of the second.
- **Fix:** Each write of the own state is followed by that record.
- **Test:** `SecondReplacementOfTheOnlyReplicaSurvivesARestart` in tests/unit/core/request_log/replica_change_test.cc.
