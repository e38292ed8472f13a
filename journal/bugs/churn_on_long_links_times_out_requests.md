# churn_on_long_links_times_out_requests
Status: open
- **Found by:** two testers, both models.
- **Symptom:** On 7 to 10 routers with full links of 100 to 150 ms, under steady changes of competing tunnels, 75 of about 8,300 calls got 503 in six runs of 5 minutes without a fault. 35 said that the setup had not finished, 33 that an owner had not confirmed its shortage, which can name the head-end itself, and 7 that the path was lost after a preemption or a partner's move.
- **Cause:** From reading, not traced: each attempt, confirmation, partner move and claim costs a round trip of up to 1.5 s, and other changes void its result, so 5 s do not always reach a verdict.
- **Fix:** None. There was no time to try one.
- **Test:** `tests/known_issues/scripts/churn_on_long_links_times_out_requests.py`.
