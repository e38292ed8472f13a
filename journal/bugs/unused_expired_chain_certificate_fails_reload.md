# unused_expired_chain_certificate_fails_reload
Status: open for a bundle that is installed by hand; fixed for `config generate` and its rollout
- **Found by:** the tester `reloads`, a model.
- **Symptom:** A chain that ends with an expired cross-signature, which clients do not use, blocked `config generate` and the reload.
- **Cause:** The fix of `intermediate_certificate_expires_without_alert` judged every certificate of the file.
- **Fix:** `config generate` verifies the chain against `trusted.pem`, and leaves an expired certificate that it does not need out of the host's copy. A router knows no roots, so to it an unused cross-signature and a needed intermediate look alike. A bundle that is installed by hand therefore still gets the message that names the certificate. The tester's script installed it by hand; it passes with the manual's rollout in that step's place.
- **Test:** `test_expired_chain_certificate_is_left_out_only_if_clients_do_not_need_it` in tests/lab/test_regeneration.py. The tester's script is expected to fail.
