# rolled_back_disk_adopts_former_only_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** As [return_to_former_only_replica_loses_writes](return_to_former_only_replica_loses_writes.md), but the router's disk is rolled back instead of empty. The acknowledged write is gone. 0.3.0 has this bug too.
- **Cause:** A start on a disk with a state waited only 3.4 s for the record of the serving replica, although no router can tell that its disk is old.
- **Fix:** The [census](../single-replica-census.md) has no timeout, and runs on any disk. The same mistake lost writes after a withdrawn change, and with a configuration that was reverted from three replicas to one. Both are fixed too. The cost is that a router with one replica stays not ready after a crash or a stop while another router is unreachable.
- **Test:** `SingleReplica.OldDiskThatAgreesWithAFormerReplicaIsNoProof`, `SingleReplica.DiskFromWithinAWithdrawnChangeIsNoProof`, `SingleReplica.ThreeReplicasRefuteAConfigurationThatIsRevertedToTheFormerOnlyOne`, and `ReplicaChangeExploration.NoStartLosesAnAcknowledgedTunnel`.
