# raised_delay_keeps_tunnel_on_too_long_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel stayed, and flapped, on a path that a reload had made too long.
- **Cause:** A review checked only the paths of tunnels with constraints.
- **Fix:** It checks every path.
- **Test:** `MandatoryMoves.LeaveAPathThatARaisedDelayMakesTooLong` in `tests/scenarios/steering/moves_test.cc`.
