# replica_change_with_hung_replica_stops_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A replacement just after another replica had hung stopped all writes until that replica returned.
- **Cause:** The switch took a status from before the reload as an answer, and had no way back.
- **Fix:** The owner probes every new member first. It keeps the old set's sessions until round 1 has ended, and returns to that set if a
  member fails before.
- **Test:** `NewReplicaSetWaitsForEveryMember` and `OldReplicaSetServesAgainIfAMemberHangsDuringTheSwitch` in
  tests/unit/core/request_log/replica_change_test.cc.
