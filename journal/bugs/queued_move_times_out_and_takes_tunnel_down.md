# queued_move_times_out_and_takes_tunnel_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an SRLG change, 300 to 500 of 2,000 tunnels went down, although their detour, with a connection of 256 kbit/s, was empty. `85f90f3` does the same.
- **Cause:** Their Paths queued for over 6 s, and one setup timeout counted as a missing path.
- **Fix:** For a tunnel that breaks a constraint, a timeout is only one of its 7 attempts. The cost: if no Path is ever answered, it stays on its old path for 42 s instead of 6 s.
- **Test:** `LateMoves.OutlastASetupTimeoutOnASlowDetour` in `tests/scenarios/steering/late_moves_test.cc`.
