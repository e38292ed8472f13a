# dry_run_counts_pruned_tunnels_toward_max_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** At `max_tunnels`, `apply --prune --dry-run` refused a row for which the deletions make room.
- **Cause:** Since the fix of dry_run_ignores_max_tunnels a preview checks the limit, and it counts the tunnels that are to be deleted.
- **Fix:** The command counts the remaining tunnels, and tries the rows within the limit on its model.
- **Test:** `test_a_dry_run_counts_deletions_toward_max_tunnels` in tests/lab/test_command_answers.py.
