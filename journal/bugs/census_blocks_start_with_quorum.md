# census_blocks_start_with_quorum
Status: fixed
- **Found by:** `pomona sim explore`, in one of the 3,000 seeds from 71000000: 71000632.
- **Symptom:** "r1 is not ready although it has its quorum". It waits for two unreachable routers.
- **Cause:** The [census](../single-replica-census.md) after a lost disk has no timeout with two replicas, or during a change of replicas. That prevents a loss of acknowledged requests, which is the worse bug.
- **Fix:** One [witness](../replica-set-witnesses.md) replaces the census, also for a router with one replica. A start on a lost disk still tries the census for 3.4 s first.
  The census remains if the file lacks a quorum of the state's replicas, since nothing else refutes that file.
- **Test:** `FormerReplicas.EmptyDiskWithTwoReplicasNeedsOneWitness` and `SingleReplica.StartNeedsOnlyOneWitness`. The seed passes, and so do 70007741, 70010131, 70018697 and 70019679.
