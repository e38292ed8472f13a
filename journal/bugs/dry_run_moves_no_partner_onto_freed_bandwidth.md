# dry_run_moves_no_partner_onto_freed_bandwidth
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a diverse row that the real run created, by moving its saved partner onto freed bandwidth.
- **Cause:** The model kept a saved partner's path fixed.
- **Fix:** If the row has no path, the model searches a pair with each saved partner.
- **Test:** `test_a_dry_run_moves_a_partner_onto_freed_bandwidth` in tests/lab/test_command_answers.py.
