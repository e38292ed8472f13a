# interrupted_forced_lab_apply_leaves_router_stopped
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Ctrl-C during `lab apply --force` left routers stopped, and no later `lab apply` started them.
- **Cause:** The interrupt ended the command between their stop and their start.
- **Fix:** A pending interrupt prevents the restart, and a restart that has begun is completed. `lab.json` records the routers meanwhile, so the next `lab apply` starts them after a SIGKILL.
- **Test:** `test_interrupted_forced_change_stops_no_router` in tests/lab/test_lab_apply.py.
