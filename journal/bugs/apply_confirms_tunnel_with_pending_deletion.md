# apply_confirms_tunnel_with_pending_deletion
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` called a row unchanged and exited with 0, and an uncommitted deletion then removed its tunnel.
- **Cause:** It trusted the list of tunnels, which hides pending writes.
- **Fix:** Each unchanged row is repeated as a conditional write, which waits for any pending one and writes nothing to disk. With `--prune` or a backup, a router that is not ready also makes the command incomplete. The cost is one batch entry for each unchanged row.
- **Test:** `test_apply_does_not_confirm_a_tunnel_whose_deletion_is_pending` in `tests/lab/test_preconditions.py`.
