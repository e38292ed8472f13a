# config_check_misses_group_of_reverse_direction
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` and `lab apply` refused an unchanged topology whose group is only in a link's `b_to_a`.
- **Cause:** They collected the groups of one direction.
- **Fix:** They collect both.
- **Test:** `test_config_check_knows_a_group_of_the_reverse_direction` in tests/lab/test_tables.py.
