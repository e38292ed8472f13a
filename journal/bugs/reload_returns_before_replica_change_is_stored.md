# reload_returns_before_replica_change_is_stored
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that was killed right after a reload had replaced its only replica stayed not ready.
- **Cause:** The reload was answered before the record of the accepted set was durable.
- **Fix:** A reload that removes a majority of the replicas is applied only after that sync. If the disk fails or stalls first, it is refused.
- **Test:** `ReplacementIsAnsweredOnlyOnceItIsStored` in tests/scenarios/faults/single_replica_test.cc.
