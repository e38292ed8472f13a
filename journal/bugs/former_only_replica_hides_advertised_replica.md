# former_only_replica_hides_advertised_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While a single replica was being changed back to a former one, a start on an empty disk adopted the outdated copy.
- **Cause:** Advertised copies counted only if no other had a state.
- **Fix:** They carry the epoch of their replica set, and a later one stops the start.
- **Test:** `OutdatedCopyOfAFormerReplicaHidesNoLaterOne` in tests/scenarios/faults/single_replica_test.cc.
