# apply_splits_saved_tunnels_that_name_each_other
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused one of two saved tunnels that newly name each other, after a passing dry run.
- **Cause:** The fix of apply_submits_row_before_partner_that_has_a_partner broke their cycle into two waves.
- **Fix:** They share a wave, like a saved pair.
- **Test:** `ChangePlan.ChangesSavedTunnelsThatNewlyNameEachOtherInOneWave` in tests/unit/cli/tunnel/change_plan_test.cc.
