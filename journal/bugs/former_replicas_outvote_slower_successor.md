# former_replicas_outvote_slower_successor
Status: fixed
- **Found by:** a tester (a model), by reading; then reproduced on real processes.
- **Symptom:** Two replicas were replaced while they were cut off. A start on an empty disk with both of them and one successor adopted their outdated copy.
- **Cause:** They were still caught up under the old set, so the start took the change for a pending one before the successor had answered.
- **Fix:** It uses another set only if no configured replica names a later one, and dials each for 3.4 s first. Cost: a restart during a
  pending change is ready that much later. If the successor stays unreachable, the inputs equal those of a pending change; see [reverted files](reverted_file_adopts_former_replicas.md).
- **Test:** `FormerMajorityIsNoQuorumBesideASlowerSuccessor` in tests/unit/core/request_log/replica_change_test.cc.
