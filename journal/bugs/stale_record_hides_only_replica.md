# stale_record_hides_only_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router whose links are cut becomes the only replica, and acknowledges a write. During a change to another replica the owner loses its disk, and starts without any tunnel. 0.3.0 has this bug too.
- **Cause:** `has_all_records` accepted the replica's record from before the cut, which did not advertise its copy.
- **Fix:** The [census](../single-replica-census.md) requires that every router is reachable, and that a poll after the start confirms its record. Polls have two added fields. The cost is that a router with one replica stays not ready after a crash or a stop while another router is unreachable.
- **Test:** `SingleReplica.RecordFromBeforeACutIsNoProof`, `SingleReplica.RecordOfAPausedRouterIsNoProofWhileItsLinksAreUp`, `TopologyPollTest.OutdatedRecordWithTheSameLinksIsNotConfirmed`, and `ReplicaChangeExploration.NoStartLosesAnAcknowledgedTunnel`.
