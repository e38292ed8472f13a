# recovered_router_overwrites_writes_with_lower_indexes
Status: fixed
- **Found by:** a developer, a model, from a lead on the fix of `recovered_router_overwrites_its_successor`.
- **Symptom:** A router was recovered while it reached no replica, and a second router of its name went on writing. When the first one reached the
  replicas, it overwrote writes that were acknowledged after the recovery.
- **Cause:** The index of a copy was taken for the time of its last write. But only a process's first index follows its clock, which may also be behind.
- **Fix:** A replica reports the age of its last write on its monotonic clock (an optional field). A later epoch with a write after the recovery
  supersedes the router. The index is still the only evidence from a replica of 0.2.0, and from one that has restarted since that write.
  Superseding on every later epoch would need no time at all, but a recovery whose replicas return would then no longer resume its writes.
- **Test:** `IsSupersededByLaterWritesWithLowerIndexes` in tests/unit/core/request_log/recovery_test.cc.
