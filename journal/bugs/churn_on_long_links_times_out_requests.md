# churn_on_long_links_times_out_requests
Status: open, but about ten times rarer in the simulator
- **Found by:** two testers, both models.
- **Symptom:** On 7 to 10 routers with full links of 100 to 150 ms, under steady changes of competing tunnels, 75 of about 8,300 calls got 503 in six runs of 5 minutes without a fault.
- **Cause:** Each attempt, confirmation, partner move and claim costs a round trip of up to 1.5 s, and other changes void its result, so 5 s do not always reach a verdict.
- **Fix:** Confirmed shortages [become final](full_network_burst_times_out_requests.md), and a request does not preempt if its path's round trip no longer fits in its timeout. In the simulator, timeouts fell from about 2.6% to 0.25% of the calls, refusals rose from about 32% to 39%, and 2% fewer calls succeeded.
- **Test:** `tests/known_issues/scripts/churn_on_long_links_times_out_requests.py`.
