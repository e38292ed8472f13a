# srlg_drain_ignores_one_silent_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain srlg` said "Drained" although the only router that lists one of its links had not answered.
- **Cause:** One silent router was ignored, since the other end was assumed to list the SRLG too.
- **Fix:** It is ignored only if all of its links are down.
- **Test:** `test_predictions_name_a_transit_router_that_was_not_read` in tests/lab/test_incomplete_view.py.
