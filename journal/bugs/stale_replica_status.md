# stale_replica_status
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An idle head-end reports its stopped replicas as `caught_up` for about 23 s. 0.2.1 noticed them within 15 s.
- **Cause:** An idle owner notices a silent replica only through its probes, and their interval had been raised to 20 s to save [idle CPU time](../keepalive-datagrams.md). The response timeout adds 3 s.
- **Fix:** The interval is 10 s, so the status is wrong for at most 13 s. That costs 600 idle routers 90 more probes a second, beside about 4,800 wake-ups; the CPU time was not measured.
  A probe whenever the replica becomes unreachable in the graph would be faster, but needs a search of the graph on every router after each cut.
- **Test:** `RequestLogTest.IdleOwnerDetectsPausedReplicasWithin13Seconds`.
