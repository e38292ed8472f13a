# killed_lab_apply_cannot_be_completed
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After `lab apply` was killed while it stopped a removed router, a repeat needed `--accept-data-loss`, and the previous topology left the router stopped.
- **Cause:** Nothing recorded that the command had stopped it.
- **Fix:** The directory records it like an interrupted start, and the next run starts it before it reads the network.
- **Test:** `test_apply_that_is_killed_after_it_stopped_a_removed_router_can_be_repeated` in tests/lab/test_lab_apply.py.
