# moved_router_runs_twice_after_rollout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the documented rollout of a move, the old process kept the links, and the new one was isolated.
- **Cause:** Neither `config generate` nor the manual said that a router moves, or that its old process must stop.
- **Fix:** The command names each move until its rollout is confirmed, and the procedure has the step.
- **Test:** `test_moved_router_is_named_with_both_hosts` in tests/lab/test_regeneration.py.
