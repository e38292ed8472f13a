# restart_beside_replica_stays_not_ready
Status: fixed
- **Found by:** A model, on real processes. It also covers `restart_on_full_disk_ends_reads`.
- **Symptom:** With one replica dead, a head-end and a second replica restarted together, and the head-end answered 503 until the dead one returned. On a full disk, a restart ended all reads.
- **Cause:** A restarted process caught up like any other start, and a restarted replica no longer counted as caught up. So the start needed all three replicas, and a write of its own.
- **Fix:** The handover names the state of the own copy and of each caught-up copy. If the disk has exactly that state, the owner is ready at once and establishes its next epoch as a ready owner, and the replica stays caught up. The restart waits until every entry is committed, and is refused during a change of the replicas.
- **Test:** `Restart.OfAnOwnerAndAReplicaNeedsNoMoreReplicasThanBefore`, `Restart.OfAReplicaKeepsItsCopyCaughtUp` and `Restart.StaysReadyWithoutItsReplicas` fail without the fix.
