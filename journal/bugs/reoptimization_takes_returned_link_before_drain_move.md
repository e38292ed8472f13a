# reoptimization_takes_returned_link_before_drain_move
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a repair, an optional move took the room of a tunnel that was stuck on a drain.
- **Cause:** The retry of drain moves mostly came after the start of the pass.
- **Fix:** Restorations, drain retries and the pass follow each other by 75 ms. Cost: the pass starts 150 ms later.
- **Test:** `PostponedReoptimization.FollowsTheRetryOfADrainMove` in `tests/scenarios/admission/competing_setups_test.cc`.
