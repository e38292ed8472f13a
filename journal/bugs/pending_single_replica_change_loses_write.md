# pending_single_replica_change_loses_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router's only replica was replaced by a paused router, and the owner then lost its disk. It started empty, although the old
  replica had every write.
- **Cause:** The file names only the new replica, and two empty copies were a first start.
- **Fix:** A log's only replica says so in its topology record (an optional field). A start without any state then stays not ready, and names
  it. A first argument that no fix exists had overlooked flooding. Cost: a first start waits for the records of all routers, for at most 3.4 s.
  Two cases remain in which the replaced replica is a second lost disk: no record of it reaches the owner in that time, or the own disk is
  rolled back to a time within the pending change, which equals the plain restart of `single_replica_change_blocks_restart`.
- **Test:** tests/scenarios/faults/single_replica_test.cc.
