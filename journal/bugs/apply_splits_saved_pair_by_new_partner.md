# apply_splits_saved_pair_by_new_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused one row of a saved pair after a passing dry run, if the other row newly names a tunnel of the table.
- **Cause:** The row that waits for its new partner went in a later wave, alone.
- **Fix:** Its saved partner waits too. If another row waits for one of them, each keeps its own wave, since postponing only the others split a pair that `apply` had changed together. The refused row is then repeated: see apply_refuses_row_that_later_wave_unblocks.
- **Test:** `ChangePlan.ChangesASavedPairTogetherAfterANewPartner` in tests/unit/cli/tunnel/change_plan_test.cc.
