# intermediate_certificate_expires_without_alert
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The metric and `--check` ignored the expiry of an intermediate certificate.
- **Cause:** Only the first certificate of the file was read.
- **Fix:** The validity is the period in which the whole chain is valid. `--check` warns of a later certificate, but does not fail: see
  `unused_expired_chain_certificate_fails_reload`.
- **Test:** `test_check_names_an_expired_certificate_later_in_the_chain` in `tests/lab/test_certificates.py`.
