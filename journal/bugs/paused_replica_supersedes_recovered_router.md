# paused_replica_supersedes_recovered_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Paused replicas resumed after their owner had been killed and recovered. It reported `log_superseded`, although no second router ran.
- **Cause:** The fix of `recovered_router_overwrites_writes_with_lower_indexes` dated the dead process's last append by its arrival.
- **Fix:** A write is dated by its acknowledgment, which a closed session does not get. If the old machine vanished without closing its session, the replica
  cannot tell it from a running one. The router is then still superseded, and a restart adopts the replicas' copy.
- **Test:** `IsNotSupersededByAnAppendThatWaitedForPausedReplicas` in tests/unit/core/request_log/recovery_test.cc.
