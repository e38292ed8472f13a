# repair_timeout_ignores_lag
Status: fixed
- **Found by:** a model's review of the code.
- **Symptom:** Among routers that run late, a repair over a long bypass timed out, and the tunnel went down. A merge point gave up a long bypass before its refusal could arrive.
- **Cause:** Both timeouts ignored the batching delay, and the merge point's also the round trip.
- **Fix:** Both come from `OverloadPolicy::get_path_timeout`. See [hop-states](../hop-states.md#timeouts).
- **Test:** `Repair.OutlastsTheBatchingOfLateRouters`, and `SegmentRepairTest.MergePointWaitsForTheRoundTripOfItsBypass` and `LateRoutersWaitForTheBatchesOfOthers`.
