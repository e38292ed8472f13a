# former_replica_of_pair_loses_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router's replicas change from {b, c} to {c} while b is stopped, and after a write to {b}. All routers restart, the router has lost its disk, and c starts 1 s late. The acknowledged write is gone. 0.3.0 has this bug too.
- **Cause:** `CatchUp::is_waiting_for_topology` waited only if the staged header named at most one replica, and b's outdated header named two.
- **Fix:** A start with one configured replica takes a [census](../single-replica-census.md) of all routers, whatever the copies say. The cost is that a router with one replica stays not ready after a crash or a stop while another router is unreachable.
- **Test:** `SingleReplica.OutdatedCopyOfAPairIsNoProof`, and `ReplicaChangeExploration.NoStartLosesAnAcknowledgedTunnel`.
