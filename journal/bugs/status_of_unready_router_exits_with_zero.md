# status_of_unready_router_exits_with_zero
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `pomona status ROUTER` exited with 0 for a router that is not ready, against the manual.
- **Cause:** Only the status of all routers read that field.
- **Fix:** It exits with 1.
- **Test:** `test_router_without_a_quorum_fails_its_status_and_leaves_a_drain_unknown` in tests/lab/test_command_reports.py.
