# crossing_preemptions_are_both_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two preempting requests that needed two links in opposite order both got 409.
- **Cause:** The rule for waiting at a full link counted neither what the Path could preempt, nor the victims that rival claims held.
- **Fix:** It counts both, so the higher rank waits and wins.
- **Test:** `Victims.HigherRankWinsIfTwoPreemptionsNeedLinksInOppositeOrder` in `tests/scenarios/admission/victims_test.cc`.
