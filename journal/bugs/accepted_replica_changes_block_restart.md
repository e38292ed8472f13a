# accepted_replica_changes_block_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two accepted reloads removed two replicas, and after a restart the router stayed not ready.
- **Cause:** Removals were counted against the last configuration, not against the set that serves.
- **Fix:** The second reload is refused if either removed replica works. If both are dead, the own header records the accepted set in an
  optional field, and a start honors it. A blocked router also accepts its missing replicas back one at a time.
- **Test:** `SecondChangeCannotAddARemovalToThatOfAWorkingReplica`, `AcceptedRemovalOfTwoDeadReplicasSurvivesARestart` and
  `MissingReplicasArePutBackOneAtATime` in tests/unit/core/request_log/replica_change_test.cc.
