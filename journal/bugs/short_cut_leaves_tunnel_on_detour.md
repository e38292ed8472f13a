# short_cut_leaves_tunnel_on_detour
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a cut of 50 ms, a tunnel stayed on its detour.
- **Cause:** The only pass ran while the database still counted the tunnel's own former reservation.
- **Fix:** A tunnel that would have a shorter path in an empty network is reoptimized again 1.5 s after the trigger. Cost: more searches for those tunnels.
- **Test:** `MovesOnStaleDatabase.TunnelReturnsAfterAShortCut` in `tests/scenarios/steering/moves_test.cc`.
