# dry_run_ignores_bandwidth_that_new_partner_frees
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a row that fits once its new partner, which the table changes too, has left its path.
- **Cause:** A preview does not credit the partner's present path to the row.
- **Fix:** Such a refusal is tried again on the model, with that credit.
- **Test:** `test_a_dry_run_counts_what_a_new_partner_frees` in tests/lab/test_command_answers.py.
