# churn_on_long_links_times_out_requests
Status: open
- **Found by:** two testers, both models.
- **Symptom:** On 7 to 10 routers with full links of 100 to 150 ms, under steady changes of competing tunnels, 75 of about 8,300 calls got 503 in six runs of 5 minutes without a fault.
- **Cause:** Each attempt, confirmation, partner move and claim costs a round trip of up to 1.5 s, and other changes void its result, so 5 s do not always reach a verdict.
- **Fix:** A request does not preempt if its path's round trip no longer fits in its timeout. Making confirmed shortages final had lowered the timeouts too, but [caused false refusals](refusal_rests_on_ended_shortage.md), and is undone. About 3% of the calls time out in a simulation of the script.
- **Tried:** Ledger replies that last 1 s instead of 300 ms, and all feedback for 1 s, in three simulations each: 208 and 246 timeouts, against 234. Four in five of them wait for an owner's confirmation. The first query leaves only after the request's wait of 2 s, so sending it a round trip earlier is the next step.
- **Test:** `tests/known_issues/scripts/churn_on_long_links_times_out_requests.py`.
