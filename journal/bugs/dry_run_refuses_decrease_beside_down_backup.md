# dry_run_refuses_decrease_beside_down_backup
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a decrease of a tunnel whose diverse backup is down.
- **Cause:** The model restored the backup onto the tunnel's own path, since a changed row has no path there. Since the fix of dry_run_passes_row_that_down_tunnel_displaces, that overruled a passing preview.
- **Fix:** A restored tunnel avoids the present paths of its partners, also of those that the table changes.
- **Test:** `test_apply_decreases_a_tunnel_whose_backup_is_down` in tests/lab/test_command_answers.py.
