# exact_dry_run_ignores_max_tunnels
Status: fixed, except at a head-end that still runs 0.2.0
- **Found by:** a tester, a model.
- **Symptom:** A dry run admitted five new rows at a head-end with `max_tunnels = 3`, and called that exact. The real run refused two.
- **Cause:** Each preview counts only the saved tunnels, and no answer reported the limit.
- **Fix:** The answer to a preview has the optional field `max_tunnels`. The dry run refuses the rows beyond it, and lists the head-end's new rows as uncertain. A router of 0.2.0 does not report the limit, so its rows are still counted one at a time.
- **Test:** `test_a_dry_run_counts_its_new_rows_toward_max_tunnels` in tests/lab/test_command_answers.py.
