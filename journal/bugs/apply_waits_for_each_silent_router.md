# apply_waits_for_each_silent_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply`, `database` and `route` waited one timeout for each silent router at the start of the inventory.
- **Cause:** They asked the routers in turn until one answered.
- **Fix:** After a silent router, all others are pinged at once. `apply` and `export` also read nothing more from a router whose links they could not read.
- **Test:** `test_apply_does_not_wait_for_silent_routers_in_turn` in `tests/lab/test_preconditions.py`.
