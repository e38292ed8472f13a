# returning_replica_revives_old_replica_set
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A former only replica was added to the file again, and a start on an empty disk adopted its outdated copy.
- **Cause:** The fix of `restart_during_pending_replica_change_stays_not_ready` trusted any set with a caught-up majority, also one whose
  members had all been removed.
- **Fix:** That majority must also be one of the configured set.
- **Test:** `FormerOnlyReplicaIsNoQuorumWhenItIsAddedAgain` in tests/unit/core/request_log/replica_change_test.cc.
