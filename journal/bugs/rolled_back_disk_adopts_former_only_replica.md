# rolled_back_disk_adopts_former_only_replica
Status: open
- **Found by:** a tester, a model.
- **Symptom:** As [return_to_former_only_replica_loses_writes](return_to_former_only_replica_loses_writes.md), but the router's disk is rolled back instead of empty. The acknowledged write is gone. 0.3.0 has this bug too.
- **Cause:** From reading: A start on a disk with a state waits only 3.4 s for the record of the serving replica.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/rolled_back_disk_adopts_former_only_replica.py`.
