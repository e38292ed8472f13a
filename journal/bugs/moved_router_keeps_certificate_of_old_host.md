# moved_router_keeps_certificate_of_old_host
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A moved router with an edited certificate path did not start. The fix of `config_generate_reverts_edited_certificate_path` had caused this.
- **Cause:** The path was kept, but the file stayed with the old host.
- **Fix:** Unless the new host has a valid certificate at that path, the router gets the host's, and the command says so.
- **Test:** `test_moved_router_gets_the_certificate_of_its_new_host` in tests/lab/test_regeneration.py.
