# reload_installs_invalid_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload succeeded with an expired certificate, and locked every client out.
- **Cause:** A reload only logged the validity error.
- **Fix:** It is refused while the running certificate is valid, which stays in use. The secrets change all the same.
- **Test:** `test_a_reload_keeps_a_valid_certificate_against_an_expired_one` in `tests/lab/test_certificates.py`.
