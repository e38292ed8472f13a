# returned_link_leaves_link_congested
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the repair of a detour, a link stayed congested: 1,500 tunnels that could not move were asked before 10 that could, from 50 ms away. `85f90f3` relieved it.
- **Cause:** A round that a returning link had postponed by 1.5 s still ended 2.5 s after its trigger, and it doubles its width only with each round trip.
- **Fix:** A round goes on while answers arrive. The cost: behind many declines, a congestion move can start more than 3 s after its trigger.
- **Test:** `DistantHeadEnd.IsAskedUntilATunnelTakesAReturnedLink` in `tests/scenarios/steering/late_moves_test.cc`.
