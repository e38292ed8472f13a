# lab_apply_removes_stopped_router_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `lab apply` removed a stopped router and its saved tunnels with status 0.
- **Cause:** The prediction discarded the routers that did not answer, so they counted as routers without tunnels.
- **Fix:** The prediction returns them. Removing one needs `--accept-data-loss`, and a running router that cannot be read needs `--force`. `lab.json` has the optional field `joining_routers`, so that undoing an unfinished change needs neither.
- **Test:** `test_removal_of_a_stopped_router_needs_consent` in tests/lab/test_incomplete_view.py.
