# late_router_withholds_its_load
Status: fixed
- **Found by:** `pomona sim explore`, seed 9541918: 63 routers on one core, and a new load on every link twice a second.
- **Symptom:** Two seconds after a load had changed, no other router knew it. The record came later, within P4's 10 s.
- **Cause:** A late router added the grace of its timeouts, 1 s for each millisecond of lag and up to 3 s, to the wait for its bandwidth record's tick. That grace outlasts the lag by seconds. Refusals and reoptimization assume that a record leaves within one pacing interval.
- **Fix:** A late router only skips the urgent rounds, so it originates once in a pacing interval. The burst of `BurstOnASaturatedCoreDefersRecordsAndLosesNothing` still stays below its limit of records.
- **Test:** `OverloadTest.LateRouterAdvertisesALoadWithinOnePacingInterval` and `Exploration.LateRoutersAdvertiseTheirLoadsInTime` fail without the fix.
