# missing_option_value_consumes_dry_run
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply --prune --refused $UNSET --dry-run` deleted tunnels.
- **Cause:** CLI11 takes the next argument for the value, even if it is an option.
- **Fix:** In every command, a separate value that looks like an option is a usage error. `--description=--text` still passes one.
- **Test:** `test_an_argument_never_gets_another_meaning` in `tests/lab/test_preconditions.py`.
