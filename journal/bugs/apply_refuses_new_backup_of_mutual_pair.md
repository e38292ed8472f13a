# apply_refuses_new_backup_of_mutual_pair
Status: fixed
- **Found by:** the tester `tables`, a model.
- **Symptom:** A table moves a saved tunnel, and creates one on the link that it leaves; the two rows name each other. The dry run passed, and `apply` refused both rows.
- **Cause:** `diverse_from` must name an existing tunnel, so the new one was written first, beside the saved one's present path.
- **Fix:** If the saved tunnel gets another tail-end or other constraints, it is first written without its partner. If its final write is refused, its saved values are written back; if that fails, its outcome is listed as unknown. Cost: an interrupted `apply` can leave it without `diverse_from` until the repeat.
- **Test:** `test_apply_moves_a_tunnel_for_the_new_one_that_it_names` in tests/lab/test_command_answers.py.
