# rotation_puts_token_of_other_user_in_inventory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the manual's rotation, the inventory had another user's token or hash. Changes were recorded as that user's, or every command got 401.
- **Cause:** The inventory took the first value of the file.
- **Fix:** It takes the first token that has no name and is no hash, or else keeps its own. Otherwise `config generate` refuses. The manual now deletes the old token by its value, since the first line may be a user's.
- **Test:** `test_rotation_skips_the_token_of_another_user` in tests/lab/test_tokens.py.
- **Also covers:** `token_rotation_records_changes_under_other_user`.
