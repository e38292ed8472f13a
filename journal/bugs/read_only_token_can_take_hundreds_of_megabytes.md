# read_only_token_can_take_hundreds_of_megabytes
Status: fixed
- **Found by:** the [stress test](../stress-test.md), a model.
- **Symptom:** With `max_change_bytes` at 16 MiB, one query of all changes took about 200 MB in the router. An availability report also held all of its rows, and a customer's outages all of that customer's periods.
- **Cause:** A response was built whole before it was sent.
- **Fix:** The selected changes stay encoded, and are decoded segment by segment as they are sent. A report is read in pages of 25,000 periods, each a query of its own, and sent as one document. The customer's periods are a filter of 128 KiB and a lookup.
- **Measured:** The peak memory of the router rose by 0.7 MiB instead of 49 for 40,000 changes, and by 17 MiB instead of 82 for a report of 200,000 tunnels.
- **Cost:** A report of several pages with a link or an SRLG reads the outages through the slower index by name. If a later page fails, the connection ends within the body.
- **Test:** `test_a_query_of_many_changes_needs_little_more_memory_than_their_records` and `test_a_report_of_many_deleted_tunnels_is_sent_in_pages` in tests/lab/test_records.py.
