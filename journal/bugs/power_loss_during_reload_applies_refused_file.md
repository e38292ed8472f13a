# power_loss_during_reload_applies_refused_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a power loss before a reload's verdict, the router started with the file that it would have refused, or with the configuration from before the last accepted reload.
- **Cause:** Neither the content of the spare record nor its activation was synced.
- **Fix:** Both are, in the background. Cost: up to three more syncs for each reload.
- **Test:** `test_the_records_of_a_reload_are_synced` in tests/lab/test_daemon.py.
