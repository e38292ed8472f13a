# full_network_burst_times_out_requests
Status: open on saturated cores, and not measured on 600 routers. Fixed in the simulator
- **Found by:** a tester, a model.
- **Symptom:** In a burst of 5,000 requests on a full network, 190 got 503 instead of a verdict.
- **Cause:** Other setups contradicted each owner's report before the next one arrived, so a request kept searching and confirming.
- **Fix:** Head-ends [share which links are full](../full-cuts.md). An earlier fix made confirmed shortages final, which [caused false refusals](refusal_rests_on_ended_shortage.md).
- **Test:** `FullNetwork.GivesEachRequestOfABurstAVerdict`. Four simulated bursts on 60 routers and 2 cores had 9 timeouts before, and none after. `tests/known_issues/scripts/full_network_burst_times_out_requests.py` shows the open bug.
