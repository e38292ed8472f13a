# doubly_listed_token_keeps_revoked_token
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A revoked token stayed valid if another token was listed in both token files.
- **Cause:** That error stopped every secret from being applied.
- **Fix:** The reload still fails, but the secrets change, and the doubly listed token is an admin token only if it was one.
- **Test:** `test_a_token_in_both_files_does_not_keep_a_revoked_token_valid` in `tests/lab/test_daemon.py`.
