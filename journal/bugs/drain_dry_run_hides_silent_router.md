# drain_dry_run_hides_silent_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain --dry-run` said that a tunnel through a silent router could leave its only path.
- **Cause:** The errors of the read were discarded, and a tunnel that the model lacked counted as one that can leave.
- **Fix:** The routers are named, the status is 1, and such a tunnel is listed as staying.
- **Test:** `test_predictions_name_a_transit_router_that_was_not_read` in tests/lab/test_incomplete_view.py.
