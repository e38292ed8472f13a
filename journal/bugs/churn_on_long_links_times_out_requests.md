# churn_on_long_links_times_out_requests
Status: open
- **Found by:** two testers, both models.
- **Symptom:** On 7 to 10 routers with full links of 100 to 150 ms, under steady changes of competing tunnels, 75 of about 8,300 calls got 503 in six runs of 5 minutes without a fault.
- **Cause:** Each attempt, confirmation, partner move and claim costs a round trip of up to 1.5 s, and other changes void its result, so 5 s do not always reach a verdict.
- **Fix:** A request does not preempt if its path's round trip no longer fits in its timeout. Making confirmed shortages final had lowered the timeouts too, but [caused false refusals](refusal_rests_on_ended_shortage.md), and is undone. About 3% of the calls time out in a simulation of the script.
- **Tried:** Ledger replies that last 1 s instead of 300 ms, and all feedback for 1 s, in three simulations each: 208 and 246 timeouts, against 234. Four in five of them wait for an owner's confirmation.
- **Tried later:** Eight simulations of the script, of 300 s each, with about 21,400 calls:

  | Variant | 503s |
  | --- | --- |
  | Unchanged | 601 |
  | A refusal's first queries also ask about all other full links; a preemption's too | 599; 639 |
  | At priority 7, a refusal does not wait for the surplus of a preemption | 607 |
  | The wait for a path is 1.1 s instead of 2 s, the most that earlier queries could gain | 410 of 24,400 |

  The last one was not adopted: a request with a partner relies on that wait for its records, so it would trade 503s for false 409s. Of its remaining timeouts, half had a report of a preemption in progress, or an attempt on its way, and a fifth had no time left for a round trip that preempts. Those need fewer round trips, not earlier ones.
- **Test:** `tests/known_issues/scripts/churn_on_long_links_times_out_requests.py`.
