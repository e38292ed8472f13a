# ledger_query_times_out_preemption_on_long_path
Status: open, not attempted
- **Found by:** the tester `verdicts`, a model.
- **Symptom:** On a path of over about 620 ms, a preempting request gets 503 after its victim has gone down.
- **Cause:** The ledger query starts only after the 1.5 s before a preemption, and adds up to 1 s to the two round trips of the setup and the victim.
- **Fix:** None yet. The query should overlap the 1.5 s.
- **Test:** None yet.
