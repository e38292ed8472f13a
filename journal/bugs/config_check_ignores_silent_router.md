# config_check_ignores_silent_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` said "takes no tunnel down" for the removal of a stopped router with a saved tunnel.
- **Cause:** The prediction discarded the routers that did not answer.
- **Fix:** The command names them, and exits with 1. Routers that only the new topology has are not counted.
- **Test:** `test_removal_of_a_stopped_router_needs_consent` in tests/lab/test_incomplete_view.py.
