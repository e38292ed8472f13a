# config_generate_distributes_invalid_network_key
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A network key that was too short, or readable by all, reached every host.
- **Cause:** It was copied without being checked.
- **Fix:** `check_secrets` validates all secrets before any file changes.
- **Test:** `test_invalid_network_key_reaches_no_host` in tests/lab/test_regeneration.py.
