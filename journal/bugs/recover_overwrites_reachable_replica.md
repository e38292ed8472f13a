# recover_overwrites_reachable_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `recover` right after the last intact replica's start adopted an empty state, and then erased that replica's copy.
- **Cause:** The recovery skipped every replica that was not connected at that instant.
- **Fix:** It waits for such replicas for 1 s and three hold times, and as long again after a fetch. One failed attempt would prove nothing,
  since attempts rotate through keys and addresses. A recovery with an unreachable replica takes 3.4 s longer.
- **Test:** `WaitsForAReplicaThatIsStillBeingDialed` and `WaitsAgainAfterABrokenFetch` in tests/unit/core/request_log/recovery_test.cc.
