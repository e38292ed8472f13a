# drained_bypasses_are_packed_smallest_first
Status: fixed
- **Found by:** a tester, a model. A regression of `9f28e50`, in no release.
- **Symptom:** Tunnels of 600 and 400 Mbit/s could be restored only through a drained router, on routes of 700 and 500 Mbit/s. The small one got the large route, and the large one stayed down.
- **Cause:** The first fix of planned_repair_prefers_drain_to_margin deferred each tunnel with a drained bypass to the pass that fills the margins, which goes smallest first.
- **Fix:** The tunnel keeps its turn. It searches once more without the margins, and takes the result only if that is not drained.
- **Test:** `Scenario.DrainedBypassesArePlannedLargestFirst` in tests/scenarios/restoration/plan_changes_test.cc.
