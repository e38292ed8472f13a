# pending_single_replica_change_loses_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router's only replica was replaced by a paused router, and the owner then lost its disk. It started empty, although the old
  replica had every write. After the first fix, two cases remained: no record of the old replica arrived within 3.4 s, or the own disk was rolled back to a time within the pending change.
- **Cause:** The file names only the new replica, and two empty copies were a first start. A rolled-back disk looked like a plain restart, after which the owner trusts its own copy.
- **Fix:** A log's only replica says so in its topology record (an optional field). A first argument that no fix exists had overlooked flooding. For the remaining cases:
  - A start without any state and with one configured replica waits for the records of all routers, without a timeout. In a network of two routers, the replica's word that it has no other neighbor suffices.
  - No write is appended while a change that drops a majority of the replicas is pending. Writes wait for 1 s, and then get 503. Asking the old replica at the next start was the alternative, but the file no longer has its address.
  - The only replica is not replaced by several in one step while it works, since three empty replicas are an ordinary first start.

  Cost: the first start of a router with one replica needs every router to have started once, or `router recover`. A pending replacement of the only replica stops writes. Other first starts wait for at most 3.4 s, as before.
- **Test:** tests/scenarios/faults/single_replica_test.cc, and `DiskFromWithinAPendingReplacementOfTheOnlyReplicaLacksNoWrite` in tests/unit/core/request_log/replica_change_test.cc.
