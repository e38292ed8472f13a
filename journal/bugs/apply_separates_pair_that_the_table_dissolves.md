# apply_separates_pair_that_the_table_dissolves
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused a row for a diversity constraint that the same table removes.
- **Cause:** Two rows shared a wave only if the table kept their `diverse_from`.
- **Fix:** The saved value decides. A dry run tries such a row on its model, since a preview still sees the saved constraint.
- **Test:** `ChangePlan.ChangesAPairThatTheTableDissolvesInOneWave` in tests/unit/cli/tunnel/change_plan_test.cc, and `test_apply_changes_a_tunnel_whose_partner_the_table_releases` in tests/lab/test_command_answers.py.
