# restart_during_pending_replica_change_stays_not_ready
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that restarted while its new replica was down stayed not ready.
- **Cause:** Its first hello named the new set, which ended the old members' caught-up state, so it needed every new member.
- **Fix:** A hello keeps that state (an optional field) until all members have answered. A start that finds a majority caught up under
  another set catches up with it, and the change stays pending. Replicas of the previous release ignore the field, so they keep the old
  behavior.
- **Test:** `PendingChangeStaysPendingAcrossARestart` in tests/unit/core/request_log/replica_change_test.cc.
