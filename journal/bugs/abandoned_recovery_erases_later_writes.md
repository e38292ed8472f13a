# abandoned_recovery_erases_later_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a `recover` without quorum, the router acknowledged a write on an empty disk. A start on the recovered disk erased it everywhere.
- **Cause:** The own copy got the high epoch of the recovery, which no majority had promised.
- **Fix:** A recovered state keeps its position and replica set until a majority stores it. A restart before that may adopt a better copy that has returned.
- **Test:** `OutranksNoLaterWriteIfItReachedOnlyTheOwnDisk` in tests/unit/core/request_log/recovery_test.cc, and
  `RecoveriesReplicaChangesAndKeptDisksUndoNoCommittedEntry` in fault_exploration_test.cc.
