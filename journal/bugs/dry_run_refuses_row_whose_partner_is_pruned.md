# dry_run_refuses_row_whose_partner_is_pruned
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a row for a diverse partner that `--prune` deletes.
- **Cause:** Since the fix of dry_run_moves_no_partner_onto_freed_bandwidth the model found a path before the deletion too, so the preview's refusal stood.
- **Fix:** The model alone decides a refused row that a deleted tunnel names.
- **Test:** `test_a_dry_run_ignores_a_partner_that_is_pruned` in tests/lab/test_command_answers.py.
