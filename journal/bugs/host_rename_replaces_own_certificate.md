# host_rename_replaces_own_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A renamed host got a self-signed certificate in place of the operator's.
- **Cause:** The certificate was looked up under the new name only.
- **Fix:** The certificate and the key of an address are copied to its new name.
- **Test:** `test_renamed_hosts_keep_their_certificates` in tests/lab/test_regeneration.py.
