# lab_run_audit_ignores_interrupt
Status: fixed
- **Found by:** a model, with 600 routers on 8 saturated cores.
- **Symptom:** `lab run` stayed in its audit for minutes, and ignored SIGINT.
- **Cause:** Only the observer's background work looked for an interrupt. The audit's queries run the event loop directly, and each wave of 64 can take the client's timeout of 15 s. The planners never looked.
- **Fix:** The event loop itself looks at least every 100 ms, and no further planner starts after an interrupt. A planner or a replay of the history that is running still ends first.
- **Test:** `test_interrupt_ends_a_run_that_waits_for_an_unresponsive_router` in `tests/lab/test_lab_run.py`.
