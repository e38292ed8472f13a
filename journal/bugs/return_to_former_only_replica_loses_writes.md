# return_to_former_only_replica_loses_writes
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A router's only replica is being changed back to a former one, which missed its removal. All routers restart, the router has lost its disk, and the serving replica starts over 3.4 s late. The router adopts the outdated copy, and silently loses acknowledged writes.
- **Cause:** `CatchUp::is_waiting_for_topology` waits for every record only if the staged header has no state. The former replica's outdated state ends that wait. This is a remainder of [pending_single_replica_change_loses_write](pending_single_replica_change_loses_write.md).
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/return_to_former_only_replica_loses_writes.py`.
