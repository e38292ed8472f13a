# upgrade_leaves_log_without_witnesses
Status: fixed
- **Found by:** a tester (a model), on real processes, in the first version of the [witnesses](../replica-set-witnesses.md). This file covers `start_beside_dead_replica_drops_witness` too.
- **Symptom:** After `router restart --all` from 0.3.0, a router in a ring had no witnesses, so former replicas and a snapshot again lost an acknowledged tunnel.
- **Cause:** An owner whose neighbors are its replicas takes witnesses from their neighbors, but chose only at the start of an epoch. A replica of 0.3.0 lists none, and neither does a dead one. A network that grew had the same gap.
- **Fix:** The owner chooses again whenever a replica lists its neighbors, which a replica now also does in its next response after a reload. A witness stays while any replica's list is missing.
- **A bug of that fix:** In seed 86003049, an owner began epochs without end. Each one repeated the hello of the slowest replica, chose without its list, and was outdated by its answer. The lists now outlast the session.
- **Cost:** One more epoch if the choice changes. An idle owner learns of a replica's reload within 10 s.
- **Test:** `DistantWitnesses.*` in tests/scenarios/faults/former_replicas_test.cc.
