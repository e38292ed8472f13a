# preempting_batch_collides_in_waves
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Preempting requests of one batch all tried the same link, and some timed out.
- **Cause:** Their search ignored the head-end's pending Paths.
- **Fix:** It does so only if the search that counts them fails.
- **Test:** `Scenario.PreemptingBatchSpreadsOverParallelLinks` in `tests/scenarios/admission/competing_setups_test.cc`.
