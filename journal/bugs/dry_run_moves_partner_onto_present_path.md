# dry_run_moves_partner_onto_present_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply --prune --dry-run` passed a row whose partner could only move onto the row's present path. The real run deleted, and then refused the row.
- **Cause:** The model let the partner ignore the path that the row's tunnel keeps until its change ends. The preview did the same if the partner's row changed only its description.
- **Fix:** The partner's move avoids that path. A partner with only a new description is previewed as unchanged.
- **Test:** `test_a_dry_run_moves_no_partner_onto_the_present_path_of_its_row` and `test_a_dry_run_previews_a_partner_with_a_new_description_as_unchanged` in tests/lab/test_command_answers.py.
