# late_router_overestimates_slow_link
Status: open; no fix was tried
- **Found by:** `pomona sim explore`, seed 5049231. It was not run on real processes.
- **Symptom:** A link of 256 kbit/s loses its adjacency 2 s after it connects, while one of its routers runs late.
- **Cause:** That router reads its links once in 200 ms, so every round trip measures 200 ms, and this passes for the link's steady delay. A probe of 3,637 bytes took 114 ms and so showed no queue. The next one was four times as large, took 464 ms, and delayed the neighbor's lease past its end.
- **Why it stays:** Slower or no probes for a late router would also keep the windows of fast links small on an overloaded machine. That needs the measurements of overload_collapses_network again. The time at which the kernel received an acknowledgment would tell the two cases apart.
- **Test:** `tests/known_issues/scripts/late_router_overestimates_slow_link.py`, expected to fail. It depends on the seed's timing, and the seed now passes although nothing was fixed. The bug needs a new trigger.
