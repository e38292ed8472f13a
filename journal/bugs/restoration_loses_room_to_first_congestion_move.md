# restoration_loses_room_to_first_congestion_move
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a repair, the congestion move of a tunnel that had never declined took the room of a down tunnel.
- **Cause:** Only the tunnels that had declined waited.
- **Fix:** After a returning link, the whole round starts 1.5 s later.
- **Test:** `PostponedRestoration.PrecedesTheFirstCongestionMoveOfATunnel` in `tests/scenarios/admission/competing_setups_test.cc`.
