# stalled_replicas_hide_lost_quorum
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With two replicas' disks stalled, the owner read `ready`, and each write timed out without naming them.
- **Cause:** A stall reached the router's own log, but not its role as a replica.
- **Fix:** Every storage error reaches both, so the replica reports its failure and still answers reads.
- **Test:** `StalledReplicasCountAsFailed` in tests/unit/core/request_log/request_log_test.cc.
