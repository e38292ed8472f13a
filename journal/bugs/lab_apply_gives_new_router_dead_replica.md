# lab_apply_gives_new_router_dead_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `lab apply` gave a new router a dead replica, and waited for it.
- **Cause:** The placement was not told which routers do not run.
- **Fix:** They are chosen last.
- **Test:** `test_apply_gives_a_new_router_no_dead_replica` in tests/lab/test_lab_apply.py.
