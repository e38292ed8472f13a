# mismatched_certificate_keeps_revoked_token
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A revoked token stayed valid after a reload whose certificate did not match its key.
- **Cause:** The secrets and the certificate were applied together or not at all.
- **Fix:** Each is applied by itself; see `stalled_disk_blocks_all_reloads`.
- **Test:** `test_a_mismatched_key_does_not_keep_a_revoked_token_valid` in `tests/lab/test_certificates.py`.
