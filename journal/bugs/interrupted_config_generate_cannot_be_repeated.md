# interrupted_config_generate_cannot_be_repeated
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The repeat of an interrupted run was refused for replacing a second replica.
- **Cause:** The routers were compared with the old files, so the rollout counted as complete.
- **Fix:** Their replicas are compared with `plan.json`.
- **Test:** `test_repeat_of_a_run_that_wrote_only_the_plan_replaces_no_second_replica` in tests/lab/test_regeneration.py.
