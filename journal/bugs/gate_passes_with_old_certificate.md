# gate_passes_with_old_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The gate passed although a host had missed the reload of its new certificate, and pruning then cut its API off.
- **Cause:** It compared only links and the numbers of secrets.
- **Fix:** It also compares the new `api_certificate_digest` and `settings_digest` of the status.
- **Test:** `test_gate_compares_the_certificate_and_the_settings` in tests/lab/test_regeneration.py.
