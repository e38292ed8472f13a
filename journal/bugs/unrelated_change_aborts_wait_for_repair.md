# unrelated_change_aborts_wait_for_repair
Status: fixed
- **Found by:** a model's review of the design.
- **Symptom:** A metric change on another link, 45 ms after a cut, took down a tunnel whose repair was on its way.
- **Cause:** The index of a removed edge may be reused, so every structural change ended all waits for a repair.
- **Fix:** The wait ends only if an edge of that tunnel has left the graph. See [head-end-states](../head-end-states.md).
- **Test:** `SlowRepair.OutlastsAChangeOfAnotherLink` in `tests/scenarios/restoration/repair_test.cc`.
