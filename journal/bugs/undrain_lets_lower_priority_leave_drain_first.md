# undrain_lets_lower_priority_leave_drain_first
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Right after an undrain, priority 7 left a drain before priority 0.
- **Cause:** A drain move waited for its head-end's postponed restorations, and lost its turn.
- **Fix:** Only the retry of a drain move waits for them.
- **Test:** `Scenario.UndrainLetsNoLowerPriorityLeaveADrainFirst` in `tests/scenarios/admission/competing_setups_test.cc`.
