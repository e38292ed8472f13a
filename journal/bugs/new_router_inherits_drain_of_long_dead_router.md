# new_router_inherits_drain_of_long_dead_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router was retired while dead, after its record had aged out and one neighbor had restarted. A new router of its name started drained.
- **Cause:** That neighbor never knew the generation of the old router, so it could not tell the new one from it. See [new_router_inherits_drain_of_retired_router](new_router_inherits_drain_of_retired_router.md).
- **Fix:** `router erase-log`, the last step of retiring a dead router, clears its drain at every router that has no link to it any more. Without that step, such a neighbor still keeps the drain.
- **Test:** `test_erasure_clears_the_drain_of_a_router_that_was_retired_while_dead` in `tests/lab/test_retired_log.py`.
