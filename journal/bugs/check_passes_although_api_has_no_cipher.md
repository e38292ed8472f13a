# check_passes_although_api_has_no_cipher
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With `MaxProtocol = TLSv1.2` and `CipherString = AES128-SHA` in the host's `openssl.cnf`, or with only ciphers for another key type, `pomonad --check` passed, but no client could connect to the API.
- **Cause:** The API enables nothing that the host disables, and OpenSSL reports an empty set of versions or ciphers only in a handshake.
- **Fix:** `--check` runs one handshake with the API's certificate in memory, and its failure names the host's settings. A start does not run it: the links still work, and a refusal would take the router's tunnels down.
- **Test:** `test_check_names_host_tls_settings_that_make_the_api_unusable` in `tests/lab/test_certificates.py`.
