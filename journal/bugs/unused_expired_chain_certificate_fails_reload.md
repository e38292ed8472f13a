# unused_expired_chain_certificate_fails_reload
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A chain that ends with an expired cross-signature, which clients do not use, blocked `config generate`, `--check` and the reload.
- **Cause:** The fix of `intermediate_certificate_expires_without_alert` judged every certificate of the file.
- **Fix:** `config generate` verifies the chain against `trusted.pem`, and leaves an expired certificate that it does not need out of the host's copy.
  A router knows no roots, so to it an unused cross-signature and a needed intermediate look alike. It therefore refuses only an expired first
  certificate. For a later one, `--check` and the log warn, and the metric has its expiry, so the alert fires. Cost: as in 0.2.0, a reload serves a
  hand-installed chain whose needed intermediate has expired.
- **Test:** `test_expired_chain_certificate_is_left_out_only_if_clients_do_not_need_it` in tests/lab/test_regeneration.py, and
  `test_check_names_an_expired_certificate_later_in_the_chain` in tests/lab/test_certificates.py.
