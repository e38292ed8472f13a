# superseded_router_revives_removed_replicas
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A resumed router committed with two replicas that its successor had removed, and overwrote the successor's write.
- **Cause:** Only a copy's position showed a successor, and a removed replica has none.
- **Fix:** A removed replica that names a later replica set also supersedes the owner.
- **Test:** `RemovedReplicasTellAnOldProcessOfItsSuccessor` in tests/unit/core/request_log/replica_change_test.cc.
