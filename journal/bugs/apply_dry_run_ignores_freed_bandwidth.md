# apply_dry_run_ignores_freed_bandwidth
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** `apply --prune --dry-run` refused a renamed tunnel that the real run saved.
- **Cause:** A preview sees the network before the deletions and decreases.
- **Fix:** The command tries each refused row on a model of the network, and withdraws the refusal if the row fits there only after them. Cost: such a dry run reads the network twice.
- **Test:** `test_a_dry_run_counts_what_deletions_and_decreases_free` in tests/lab/test_command_answers.py.
