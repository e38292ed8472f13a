# unapplied_replica_replacements_start_router_empty
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Three `replace-replica` calls without an installation wrote a file that named no copy. On an empty disk the router started empty, and the gate passed.
- **Cause:** Each replacement was added to the generated file, and only the router, which never read that file, counted the removals.
- **Fix:** The command refuses a set that lacks two of the replicas that the router runs with, and changes no file.
- **Test:** `test_second_replacement_of_a_replica_waits_for_the_installation_of_the_first` in tests/lab/test_regeneration.py.
