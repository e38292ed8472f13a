# short_stall_cancels_move_back_for_good
Status: fixed
- **Found by:** a tester, a model. A regression of `4f159db`, in no release.
- **Symptom:** A head-end ran only every 300 ms for 6 s. A remote link was repaired 1 s after that had ended, and the idle head-end left its tunnel on a path of metric 520 instead of 20 for good.
- **Cause:** A sustained overload cancels the reoptimization after a returning link. Both conditions used the average lag, which stays high for 7 to 9 s after the last late slice.
- **Fix:** The pass is cancelled only if a slice still runs late 3 s after its trigger.
- **Test:** `OverloadTest.OverloadThatHasEndedCancelsNoReoptimization` in tests/scenarios/overload/overload_test.cc.
