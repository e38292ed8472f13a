# late_router_overestimates_slow_link
Status: fixed
- **Found by:** `pomona sim explore`, seed 5049231. It was not run on real processes.
- **Symptom:** A link of 256 kbit/s loses its adjacency 2 s after it connects, while one of its routers runs late.
- **Cause:** That router reads its links once in 200 ms, so every round trip measures 200 ms, and this passes for the link's steady delay. A probe of 3,637 bytes took 114 ms and so showed no queue. The next one was four times as large, took 464 ms, and delayed the neighbor's lease past its end.
- **Fix:** The overestimate remains, but [a lease now outlasts an oversized probe](../send-window.md#outlasting-a-wrong-window) of up to 3.5 s.
- **Test:** The seed had already stopped failing, and 930 simulated runs with a router that was 100 to 300 ms late found no other trigger, before the fix. So only `LongSlowLinks.IdleLinkBehindATokenBucketKeepsItsAdjacency` shows such a probe.
