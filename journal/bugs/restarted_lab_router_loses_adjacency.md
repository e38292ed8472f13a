# restarted_lab_router_loses_adjacency
Status: fixed
- **Found by:** a developer, a model, with 600 routers on 4 cores, of which 80 failed and returned.
- **Symptom:** Routers that had returned lost 1 to 3 adjacencies a run without a fault.
- **Cause:** Each of them had a scheduler group of its own, with 1/150 of the lab's weight. Priorities act only within a group, so its liveness thread waited until the group had made up for the event loop's last slice.
- **Fix:** `lab run` keeps the process that has started the lab's session, and [starts returning routers through it](../lab-processes.md#routers-that-return). `lab start` and `lab run --attach` cannot, and still use a separate group.
- **Test:** `test_router_that_lab_run_starts_again_joins_the_session_of_the_others` in `tests/lab/test_overload.py`.
