# apply_postpones_decrease_with_new_constraint
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A decrease that also changed a constraint went after a new row of a higher priority, which then preempted a third tunnel without need.
- **Cause:** A decrease went first only if its constraints stayed the same.
- **Fix:** It goes first if its present path meets the new constraints. A row that needs another path or names a new partner keeps its turn by priority, since it could take what a higher priority needs.
- **Test:** `test_apply_sends_a_decrease_first_whose_path_meets_its_new_constraints` in tests/lab/test_command_answers.py.
