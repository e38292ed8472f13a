# dry_run_refuses_description_of_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a new description of a down tunnel, which the real run saved.
- **Cause:** It asked for a path, which that write does not need.
- **Fix:** `apply --dry-run` sends no preview for such a row.
- **Test:** `test_the_description_of_a_down_tunnel_needs_no_path` in tests/lab/test_command_answers.py.
