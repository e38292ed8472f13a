# drained_link_into_drained_router_keeps_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that had to cross a drained router stayed on a drained link into it, beside a free parallel one.
- **Cause:** The search counted a drained link and the drained router behind it as one element.
- **Fix:** It counts two.
- **Test:** `MandatoryMoves.LeaveADrainedLinkIntoADrainedRouter` in `tests/scenarios/steering/moves_test.cc`.
