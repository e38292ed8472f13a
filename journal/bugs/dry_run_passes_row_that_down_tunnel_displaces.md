# dry_run_passes_row_that_down_tunnel_displaces
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply --prune --dry-run` passed a row that fitted before the deletions. They let a down tunnel return, and the real run refused the row.
- **Cause:** Only refused rows were tried on the model of the network after the deletions.
- **Fix:** Every row that needs a path is tried there, if the model explains its preview. The row can still win the race, so the refusal comes with a warning that says so. Cost: each dry run with a deletion or a decrease reads the network twice, and searches two paths for each changed row.
- **Test:** `test_a_dry_run_refuses_a_row_that_a_returning_tunnel_displaces` in tests/lab/test_command_answers.py.
