# dashboard_revives_router_that_stopped_between_calls
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that fell silent between the two calls of a round read as ready, with its tunnels up, 10 s later for one round.
- **Cause:** The status was kept however late the second call failed.
- **Fix:** The status is dropped if the second call gets no response, or gets it later than one polling interval.
- **Test:** `test_a_router_that_falls_silent_between_two_calls_has_no_status` in tests/lab/test_dashboard_faults.py.
