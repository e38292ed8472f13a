# preemption_on_many_links_times_out
Status: open; no fix was tried yet
- **Found by:** the tester `tunnels` (a model), on `85f90f3`.
- **Trigger:** a request of priority 0 needs a different victim on each of 12 links, and each victim's head-end is 100 ms from its link (any sum of round trips over 2 s does it).
- **Symptom:** 10 tunnels are preempted and stay down for about 3 s. The request then gets 409 `insufficient_bandwidth` after 3.5 s. Each repeat does the same.
- **Cause:** the Resv waits for each link's victims in turn (src/core/signaling/signaling.cc:268), but kClaimTimeout is 2 s for the whole path (src/core/tunnels/setup_engine.cc:331).
- **Test:** `tests/known_issues/scripts/preemption_on_many_links_times_out.py`, expected to fail.
