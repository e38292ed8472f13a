# failed_replace_replica_changes_plan
Status: fixed
- **Found by:** a developer, a model.
- **Symptom:** `replace-replica` failed on a `--config` in a directory that it could not write, but had changed `plan.json`, so the gate failed.
- **Cause:** It wrote the plan first.
- **Fix:** The `.bak` file beside `--config` is written first. After a later failure, a repeat completes the change, as before.
- **Test:** `test_replacement_of_a_replica_that_cannot_write_beside_the_file_keeps_the_plan` in tests/lab/test_regeneration.py.
