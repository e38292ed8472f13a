# dry_run_counts_bandwidth_that_down_tunnel_takes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run passed a renamed tunnel, whose bandwidth a down tunnel then took.
- **Cause:** The fix of apply_dry_run_ignores_freed_bandwidth gave all freed bandwidth to the row.
- **Fix:** The model first restores the saved tunnels that are down.
- **Test:** `test_a_dry_run_leaves_freed_bandwidth_to_a_down_tunnel` in tests/lab/test_command_answers.py.
