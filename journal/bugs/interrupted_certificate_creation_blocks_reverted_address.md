# interrupted_certificate_creation_blocks_reverted_address
Status: fixed
- **Found by:** a developer, a model, from a lead.
- **Symptom:** `config generate` was killed while it made a certificate for a host's new address. With the old address again, every run failed on the private key.
- **Cause:** The new key was written first. The old certificate beside it was valid again, and so was kept.
- **Fix:** The old certificate is moved to a numbered backup before its key.
- **Test:** `test_address_is_reverted_after_a_kill_during_the_creation_of_its_certificate` in tests/lab/test_regeneration.py.
