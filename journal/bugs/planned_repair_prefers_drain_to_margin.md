# planned_repair_prefers_drain_to_margin
Status: fixed
- **Found by:** a developer (a model), from a tester's lead. Reproduced on real processes.
- **Symptom:** After a cut, a planned repair put a tunnel of 500 Mbit/s on a drained link, although another route had 505 Mbit/s free. A drain move then took it there.
- **Cause:** A plan's first passes leave 2% of each link free, and only the tunnels that they cannot place get that margin. A drained bypass counted as a placement.
- **Fix:** A tunnel whose bypass is drained searches again at once, without the margins. Waiting for the pass that fills them caused drained_bypasses_are_packed_smallest_first. A congested bypass is still preferred to the margin, which absorbs the drift between two plans.
- **Test:** `PlanChanges.TheMarginOfAFreeRouteIsUsedBeforeADrain` in tests/scenarios/restoration/plan_changes_test.cc.
