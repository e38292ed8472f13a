# failure_timeline_times_out_after_machine_loss
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With over 32 silent routers, the dashboard's failures did not load, and the page blamed its server.
- **Cause:** The server asked 32 routers at a time and waited 10 s for each, whereas the page waits 12 s in all.
- **Fix:** A call counts toward those 32 only for 200 ms. A round ends after 8 s at the latest, and names the routers that have not answered.
- **Test:** `test_the_timeline_has_the_failure_of_a_head_end_that_follows_many_silent_ones` in tests/lab/test_dashboard_records.py.
