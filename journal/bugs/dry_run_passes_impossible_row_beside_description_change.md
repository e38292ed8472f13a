# dry_run_passes_impossible_row_beside_description_change
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run passed an impossible row if its partner's description changed.
- **Cause:** The fix of apply_dry_run_tries_primary_with_old_backup took a row without a preview for one that had passed.
- **Fix:** Only a partner's row that passed with another tail-end or other constraints withdraws a refusal.
- **Test:** `test_the_description_of_a_partner_makes_no_room` in tests/lab/test_command_answers.py.
