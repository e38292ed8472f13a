# raised_delay_makes_working_tunnel_flap
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a reload had raised the delays of 8 links from 1 to 80 ms, a working tunnel read `unconfirmed` five times a second, for good. `85f90f3` does the same.
- **Cause:** The age limits of its hops came from the round trips at its setup, and only a repair replaced them.
- **Fix:** When a declared delay on the path changes, the head-end assigns the limits again, at once and one hold time later. The cost: two LimitUpdates for each such tunnel. A delay that grows without being declared still keeps the old limits.
- **Test:** `RaisedDelay.LeavesATunnelConfirmed` in `tests/scenarios/steering/moves_test.cc`.
