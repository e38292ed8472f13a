# unread_files_hide_deployed_network
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two offline runs abandoned all copies without consent, if the files had been installed through a read-only mount, or `network` came from an early copy.
- **Cause:** An attempt to fix `undeployed_network_needs_data_loss_consent` took unchanged access times as proof that nothing was installed.
- **Fix:** That attempt is undone.
- **Test:** `test_runs_count_together_while_no_router_answers` in tests/lab/test_regeneration.py.
