# unused_expired_chain_certificate_fails_reload
Status: open
- **Found by:** the tester `reloads`, a model.
- **Symptom:** A chain that ends with an expired cross-signature, which clients do not use, is refused.
- **Cause:** A consequence of the fix of `intermediate_certificate_expires_without_alert`.
- **Fix:** None. A router does not know which roots its clients trust, and without that an unused cross-signature and a needed intermediate look alike. The earlier bug, an outage without an alert, was worse, so its fix stays. The message names the certificate, and removing it is the remedy.
- **Test:** `tests/known_issues/scripts/unused_expired_chain_certificate_fails_reload.py`, expected to fail.
