# apply_refuses_row_that_later_wave_unblocks
Status: fixed
- **Found by:** a tester, a model, in random tables.
- **Symptom:** `apply` refused a row, and a repeat of the command saved it.
- **Cause:** The row went before the change of its saved partner, or before a change that released its bandwidth. Each reordering of the waves had fixed some tables and broken others.
- **Fix:** The waves stay as they are. Afterwards a refused row is repeated if a row of its chain was saved since, or a later wave changed a saved tunnel. So a table without a refusal sends the same requests as before. Cost: a refusal that stands takes one more wait for each wave that is repeated.
- **Test:** `test_apply_repeats_a_row_whose_saved_partner_changes_in_a_later_wave` and `test_apply_repeats_a_row_whose_bandwidth_a_later_wave_releases` in tests/lab/test_command_answers.py.
