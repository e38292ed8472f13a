# failed_move_keeps_other_tunnel_on_detour
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a repair, a tunnel stayed on its detour beside an empty link.
- **Cause:** The only retry was timed from the trigger, and so fell into the postponed pass's first attempts.
- **Fix:** It is timed from the end of the postponement.
- **Test:** `PostponedReoptimization.TriesAgainAfterAnotherMoveHasFailed` in `tests/scenarios/admission/competing_setups_test.cc`.
