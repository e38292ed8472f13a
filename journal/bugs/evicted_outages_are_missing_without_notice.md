# evicted_outages_are_missing_without_notice
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `outages_omits_expired_records_without_notice`.
- **Symptom:** A customer's list of outages was empty and had no notice after a limit had deleted its rows.
- **Cause:** The unknown periods were cut to the tunnels that still had a row.
- **Fix:** A deletion stores an unknown period from 0, which is never cut. A file of 0.3.0 gets one if its IDs do not start at 1.
- **Test:** `OutageStoreTest.PageTellsOfDeletedRowsOfTunnelsThatItNoLongerHas` in tests/unit/daemon/outages/outage_store_test.cc.
