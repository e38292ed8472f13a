# foreign_directory_without_network_id_overwrites_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** In a network without `network_id`, one start on a namesake's data directory overwrote all replicas.
- **Cause:** Nothing identified such a log, so the higher epoch won. The replicas' copies in that directory did the same to their owners.
- **Fix:** The header's optional `origin_epoch` identifies it. Catch-up stops if the best state lacks the origin of the own copy or of a
  majority, or, for copies of earlier releases, if the own copy is epochs ahead of all replicas. A ready owner treats a replica with another
  log as failed. At first the origin was chosen in round 2, and seed 9553 blocked after an interrupted first start; the own disk now stores
  it with the first promise.
- **Test:** `ForeignOwnCopyOverwritesNothingWhenNoNetworkHasAnId` and `ForeignCopyOnAReplicaOverwritesNothingWhenNoNetworkHasAnId` in
  tests/unit/core/request_log/copy_identity_test.cc.
