# replace_replica_confirms_unknown_old_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a mistyped OLD, and a NEW that was a replica already, `replace-replica` reported success, and the dead replica remained.
- **Cause:** It took every such file for that of a repeated command.
- **Fix:** The router, its file, the `.bak` file or the plan must show that OLD has been a replica.
- **Test:** `test_refused_replacement_changes_nothing` in tests/lab/test_durability.py.
