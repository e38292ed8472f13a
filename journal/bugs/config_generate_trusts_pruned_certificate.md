# config_generate_trusts_pruned_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config generate` sent the admin token to a server with the pruned certificate of a renamed host. The fix of `refused_config_generate_distrusts_running_host` had caused this.
- **Cause:** It trusted every generated certificate in `secrets`, and a rename left a copy under the old name.
- **Fix:** Beyond `trusted.pem` it trusts only certificates for addresses that the plan lacks. The old copy gets the suffix `.renamed`.
- **Test:** `test_pruned_certificate_of_a_renamed_host_gets_no_request` in tests/lab/test_regeneration.py.
