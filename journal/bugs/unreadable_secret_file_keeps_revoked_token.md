# unreadable_secret_file_keeps_revoked_token
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A token file with a wrong mode or an invalid line kept all its previous tokens valid, also those that it no longer listed.
- **Cause:** A refused file counted as unchanged.
- **Fix:** It adds no value, but ends those that it no longer lists. A file that cannot be opened still changes nothing: ending every token would stop the forwarder, and with it the traffic. The reload and `check --redundant` fail in both cases.
- **Test:** `test_refused_token_file_still_revokes` in tests/lab/test_tokens.py.
