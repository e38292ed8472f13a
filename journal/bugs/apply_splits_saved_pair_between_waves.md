# apply_splits_saved_pair_between_waves
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With over 2,000 changed rows, `apply` refused one row of a saved pair after a passing dry run.
- **Cause:** The two rows shared only their priority, so a wave could end between them.
- **Fix:** They share their whole sort key, and no wave ends between them.
- **Test:** `ChangePlan.EndsNoWaveWithinASavedPair` in tests/unit/cli/tunnel/change_plan_test.cc.
