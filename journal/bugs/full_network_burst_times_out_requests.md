# full_network_burst_times_out_requests
Status: open on saturated cores, and not measured on 600 routers. Fixed in the simulator
- **Found by:** a tester, a model.
- **Symptom:** In a burst of 5,000 requests on a full network, 190 got 503 instead of a verdict.
- **Cause:** Other setups contradicted each owner's report before the next one arrived, so a request kept searching and confirming.
- **Fix:** After half of its timeout, a request treats each shortage that an owner has confirmed since its arrival as final. Cost: it can get 409 although that bandwidth has been released since.
- **Test:** `FullNetwork.GivesEachRequestOfABurstAVerdict`. Four simulated bursts on 60 routers and 2 cores had 9 timeouts before, and none after. `tests/known_issues/scripts/full_network_burst_times_out_requests.py` shows the open bug.
