# retired_router_erases_outages_from_report
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** A customer's availability rose from 71% to 100% without a notice once a head-end was retired.
- **Cause:** Nothing remembered a router that had left the inventory.
- **Fix:** Each outage file lists its router's neighbors and when they were removed. `outages` and `availability` name those that the inventory lacks, and the procedure saves the records first. The first attempt read the neighbors' records of the router's drain, but they have one only if it was dead. The records themselves still leave with the router, since [they are not replicated](outage_records_are_not_replicated.md), and `changes` gives no such notice.
- **Test:** `test_a_report_names_a_retired_router` in tests/lab/test_records.py.
