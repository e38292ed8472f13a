# mismatched_private_key_blocks_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A certificate with the wrong key was distributed. The host then reloaded no secret, and its routers could not restart.
- **Cause:** `config generate` never read the key, and the daemon loaded tokens, keys and certificate all or nothing.
- **Fix:** `config generate` refuses the pair before it changes a file. The daemon applies the other secrets without the certificate.
- **Test:** `test_private_key_of_another_certificate_reaches_no_host` in tests/lab/test_regeneration.py.
