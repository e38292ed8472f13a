# last_replica_removal_is_answered_before_it_is_stored
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload removed a router's only replica while its disk stalled, and succeeded. After a kill, the router stayed not ready.
- **Cause:** The header could not tell an accepted empty set from no accepted set, so the reload waited for no write.
- **Fix:** An optional field records it, so the reload is refused. The manual now also says that such a reload waits for `request_timeout_ms`. If the router is
  killed before the disk has stored anything, its start equals one with an edited file, and needs the previous file.
- **Test:** `RemovalIsAnsweredOnlyOnceItIsStored` in tests/scenarios/faults/single_replica_test.cc.
