# replace_replica_reinstates_retired_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `replace-replica` between the generation and the rollout of a retirement put the retired replica back into the plan.
- **Cause:** It copied the installed file's replicas and addresses to the plan and the generated file.
- **Fix:** It refuses a file with a replica that the plan has removed, and keeps each file's addresses.
- **Test:** `test_replacement_of_a_replica_does_not_undo_a_retirement` in tests/lab/test_regeneration.py.
