# quick_undrain_moves_nothing_back
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a drain of 100 ms, a tunnel stayed on its detour.
- **Cause:** The only pass ran while the database still counted the tunnel's own former reservation.
- **Fix:** A tunnel that would have a shorter path in an empty network is reoptimized again 1.5 s after the trigger. Cost: more searches for those tunnels.
- **Test:** `MovesOnStaleDatabase.TunnelReturnsAfterAShortDrain` in `tests/scenarios/steering/moves_test.cc`.
