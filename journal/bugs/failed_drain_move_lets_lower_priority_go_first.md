# failed_drain_move_lets_lower_priority_go_first
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Priority 1 stayed on a drained link, and priority 7 took its room.
- **Cause:** It searched while another move of its head-end, which then failed, held the room. Its retry came after the next priority.
- **Fix:** The end of a drain move with a failed attempt retries those that had found no path.
- **Test:** `Scenario.FailedDrainMoveLetsNoLowerPriorityGoFirst` in `tests/scenarios/admission/competing_setups_test.cc`.
