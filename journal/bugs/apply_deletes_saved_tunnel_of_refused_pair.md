# apply_deletes_saved_tunnel_of_refused_pair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` deleted a working tunnel when two saved tunnels newly named each other and were refused.
- **Cause:** The fix of apply_submits_backup_before_changed_primary let saved tunnels form a cycle of prerequisites, whose first write is undone by a deletion.
- **Fix:** A row waits for a saved tunnel only if that names no partner, so a cycle has only new tunnels.
- **Test:** `test_a_refused_cycle_of_saved_tunnels_deletes_neither` in tests/lab/test_command_answers.py.
