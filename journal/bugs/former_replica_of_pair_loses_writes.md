# former_replica_of_pair_loses_writes
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A router's replicas change from {b, c} to {c} while b is stopped, and after a write to {b}. All routers restart, the router has lost its disk, and c starts 1 s late. The acknowledged write is gone. 0.3.0 has this bug too.
- **Cause:** From reading: `CatchUp::is_waiting_for_topology` waits only if the staged header names at most one replica, and b's outdated header names two.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/former_replica_of_pair_loses_writes.py`.
