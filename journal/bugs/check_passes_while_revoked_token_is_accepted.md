# check_passes_while_revoked_token_is_accepted
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `check --redundant` passed while a router that had missed its reload accepted a revoked token. It also missed a removed `read_only_token_file` and an edited `log_level`.
- **Cause:** The status had only the number of each kind of secret, and no log level.
- **Fix:** The status has `secrets_digest` and `log_level`, and the check compares them. The digest covers all secrets together, so a reader cannot test guesses of one of them without the others.
- **Test:** `test_gate_names_a_router_that_runs_other_values` in tests/lab/test_tokens.py.
- **Also covers:** `check_passes_while_removed_token_file_is_in_force`.
