# slow_replica_blocks_catch_up
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A refill took 99 s from a slow replica, although two fast ones had the same state.
- **Cause:** A fetch that made any progress never changed its source.
- **Fix:** After 500 ms the equal copies are fetched too, and the first to deliver 8 chunks continues. A newer copy replaces the source at
  once. The window starts at one chunk, so a canceled fetch leaves little on a slow session; a large fetch takes five more round trips.
- **Test:** `SlowSourceGivesWayToAnEqualCopy` and `SlowSourceGivesWayToANewerCopyAtOnce` in
  tests/unit/core/request_log/state_transfer_test.cc.
