# single_replica_change_blocks_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that restarted during the replacement of its only replica stayed not ready.
- **Cause:** The accepted change was not stored, and one removal is a majority of one.
- **Fix:** The own header records the accepted set, as for `accepted_replica_changes_block_restart`.
- **Test:** `AcceptedReplacementOfTheOnlyReplicaSurvivesARestart` in tests/unit/core/request_log/replica_change_test.cc.
