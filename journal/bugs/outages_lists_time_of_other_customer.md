# outages_lists_time_of_other_customer
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `month_option_reads_year_as_january`.
- **Symptom:** A customer's outages included the time of another. `DELETED` was wrong for a reused name. `availability --link` left the spared tunnels out of its total. `--month 2027` meant January. One crash of a tail-end gave a protected tunnel two outages.
- **Cause:** The customer's periods were not cut to the queried time, the flag looked only at the name, the router omitted the other rows, the parser took the added day for the month, and the switch to a failed standby ended the outage.
- **Fix:** Each is corrected where it arose. An outage of a path that had failed before the tunnel took it joins the previous one.
- **Test:** `OutageStoreTest.PageOmitsThePartOfAnOutageThatAnotherCustomerHad`, `OutageStoreTest.SwitchToAFailedPathContinuesTheOutage` in tests/unit/daemon/outages/outage_store_test.cc. `test_a_year_is_not_a_month` and `test_the_total_for_a_link_covers_the_tunnels_that_it_spared` in tests/lab/test_records.py.
