# drain_list_omits_router_that_is_not_ready
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain list` showed no drain, with status 0, while the drained router had not caught up.
- **Cause:** It read the drains from the status, and ignored `ready`.
- **Fix:** `query_saved_drains` reports a router that is not ready as unread.
- **Test:** `test_drain_list_names_a_router_that_is_not_ready` in tests/lab/test_incomplete_view.py.
