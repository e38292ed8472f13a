# reverted_file_adopts_former_replicas
Status: fixed
- **Found by:** a tester (a model), on real processes, also in 0.3.0. This file covers `reverted_file_adopts_former_majority` too.
- **Symptom:** A router on an empty disk, whose file named two replicas that had missed their removal, adopted their copy if the current replicas started 1 s later. An acknowledged tunnel was gone.
- **Cause:** A start with two or three replicas waited for no topology record once it had a state, and the replicas of a set of three advertised nothing.
- **Fix:** The replicas of every changed set advertise their copies, and a start on a lost disk takes [a census that may miss one router](../single-replica-census.md#reverted-files-with-two-or-three-replicas).
  Cost: beside two unreachable routers, such a start takes 3.4 s with three replicas, and waits without a timeout with two or during a change. [A narrower loss](former_replicas_outvote_unreachable_successors.md) remains.
- **Test:** tests/scenarios/faults/former_replicas_test.cc, and `ReplicaChangeExploration.NoRevertedFileLosesAnAcknowledgedTunnel`.
