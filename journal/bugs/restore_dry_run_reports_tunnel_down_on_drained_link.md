# restore_dry_run_reports_tunnel_down_on_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run of a restore listed a tunnel as down that the restore brought up.
- **Cause:** It previewed a plain request, which may not use a drained link.
- **Fix:** A preview takes the optional field `restore`, and then searches as a restore does. A router that refuses the field gets a plain preview.
- **Test:** `test_dry_run_of_a_restore_may_use_drained_links_too` in `tests/lab/test_backups.py`.
