# outage_records_miss_downtime_under_faults
Status: open
- **Found by:** the [promise check](../promise-check.md), a model.
- **Symptom:** With 200 faults on 600 routers and 16 cores, outages did not cover 1,796 and 1,036 downtimes.
- **Cause:** Six were traced, among them to [hidden_first_failure_shortens_outage](hidden_first_failure_shortens_outage.md). The others are untraced.
- **Not tried:** The check has not been repeated at that size since those fixes.
- **Test:** `tests/lab/promise_client.py` with `--protected 4000 --phases faults --faults 200 --seed 20400001`.
