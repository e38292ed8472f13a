# former_replicas_outvote_unreachable_successors
Status: fixed
- **Found by:** a developer (a model), from the safety argument of [the wider bug](reverted_file_adopts_former_replicas.md); then reproduced on real processes.
- **Symptom:** A router loses acknowledged writes if its disk is lost, its file is reverted to a quorum of former replicas that have missed their removal, and it sees no record of a current replica in time. That happens:
  - with three replicas that were replaced while they kept running, or all three at once, if no such record arrives within 3.4 s (the script);
  - on an old disk that agrees with the former replicas, as after the restore of a whole machine, since that start takes no census;
  - if the one router that the census misses is the only successor, after the set has shrunk, or is a cut vertex in front of all successors.
- **Cause:** Each has the same inputs as a start with current replicas beside dead routers, which had to succeed. The [safety argument](../single-replica-census.md#reverted-files-with-two-or-three-replicas) has the options.
- **Tried:** A census without a timeout closes the first case, but keeps a router with a caught-up majority from becoming ready.
- **Fix:** A change that former replicas may miss commits nothing until the log's [witnesses](../replica-set-witnesses.md) have stored it, and every start reads one of them, without a timeout.
  A witness that has lost its own disk is [a narrower bug](witness_on_lost_disk_confirms_former_replicas.md).
- **Cost:** A router that crashes and reaches no witness stays not ready, which provably cannot be avoided. Such a change waits for a dead witness.
- **Test:** `FormerReplicasOnLostDisk.*` in tests/scenarios/faults/former_replicas_test.cc. `ReplicaChangeExploration` now also reverts to old disks, replaces all replicas at once, and delays the successors without a limit.
