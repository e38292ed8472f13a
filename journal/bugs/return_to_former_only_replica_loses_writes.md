# return_to_former_only_replica_loses_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router's only replica is being changed back to a former one, which missed its removal. All routers restart, the router has lost its disk, and the serving replica starts over 3.4 s late. The router adopts the outdated copy, and silently loses acknowledged writes.
- **Cause:** `CatchUp::is_waiting_for_topology` waits for every record only if the staged header has no state. The former replica's outdated state ends that wait. This is a remainder of [pending_single_replica_change_loses_write](pending_single_replica_change_loses_write.md).
- **Fix:** The wait depends on the own disk's state instead. The cost is that a router with one replica and an empty disk stays not ready until it has the records of all routers, also if its replica has the current copy. That left [rolled-back disks](rolled_back_disk_adopts_former_only_replica.md), so a [census](../single-replica-census.md) has replaced the wait.
- **Test:** `SingleReplica.StartAdoptsNoOutdatedCopyOfAFormerReplicaBeforeItHasEveryRecord` in tests/scenarios/faults/single_replica_test.cc.
