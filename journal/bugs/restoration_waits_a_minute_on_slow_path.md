# restoration_waits_a_minute_on_slow_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restoration chose a path whose delay had just risen, and stayed down for 60 s, although the database excluded that path after 10 s. The fix of [late_transit_routers_tear_down_working_lsps](late_transit_routers_tear_down_working_lsps.md) had caused it.
- **Cause:** The Resv waited for evidence that the path was too long to bring, and no change of the database ended that wait.
- **Fix:** A waiting setup compares the delays of its path every 6 s, and searches again if they have changed.
- **Test:** `EvidenceTest.RestorationLeavesAPathWhoseMeasuredDelayIsTooLong`.
