# apply_dry_run_tries_primary_with_old_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused one row of a saved pair that the real run changed.
- **Cause:** A preview must be diverse from the partner's present path, also if the partner's row goes first.
- **Fix:** If both rows of a saved pair change, they pass if either can go first and the two then fit together.
- **Test:** `test_apply_moves_a_pair_whichever_tunnel_must_go_first` in tests/lab/test_command_answers.py.
