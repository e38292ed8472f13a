# queued_decrease_undoes_running_move
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A decrease put its tunnel back on a drained link.
- **Cause:** It waited for a running move only until its deadline, which had passed while it was queued.
- **Fix:** It waits at least for the timeout of a move.
- **Test:** `Scenario.QueuedDecreaseWaitsForARunningMove` in `tests/scenarios/admission/competing_setups_test.cc`.
