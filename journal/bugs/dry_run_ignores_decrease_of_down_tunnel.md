# dry_run_ignores_decrease_of_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a row that fits beside a down tunnel which the table decreases.
- **Cause:** The model let that tunnel return with its old bandwidth, and keep it.
- **Fix:** A down tunnel that the table decreases does not return in the model.
- **Test:** `test_a_dry_run_counts_the_decrease_of_a_down_tunnel` in tests/lab/test_command_answers.py.
