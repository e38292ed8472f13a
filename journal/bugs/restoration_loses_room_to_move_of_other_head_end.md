# restoration_loses_room_to_move_of_other_head_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a repair, another head-end's congestion move took the room of a down tunnel.
- **Cause:** The owner of the congested link asked again at once, while restorations were postponed.
- **Fix:** After a returning link, it asks the tunnels that have declined only 1.5 s later. Cost: that relief is as much later.
- **Test:** `PostponedRestoration.PrecedesACongestionMoveOfAnotherHeadEnd` in `tests/scenarios/admission/competing_setups_test.cc`.
