# status_passes_router_that_is_not_ready
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** `pomona status` exited with 0 while a router was not ready, unlike what docs/cli.md says.
- **Cause:** Only silent routers counted as unanswered.
- **Fix:** A router that is not ready keeps its row, is named, and makes the status 1. `status ROUTER` is a complete answer, and still exits with 0.
- **Test:** `test_status_fails_while_a_router_is_not_ready` in tests/lab/test_command_answers.py.
