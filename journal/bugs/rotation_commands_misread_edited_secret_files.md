# rotation_commands_misread_edited_secret_files
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Appending a key to a file without a final line feed joined both keys, so the rollout took links down. With a byte order mark or a comment, the manual's `sed` deleted nothing, and the old value stayed valid.
- **Cause:** The manual edited by position what the parser reads more leniently.
- **Fix:** The manual's commands start a new line, keep only the new key, and delete the old token as a fixed string anywhere in its line. `config generate` refuses a value that is a deployed one followed by 16 or more characters, unless the deployed one is still listed. Splitting such a line was rejected: the command would rewrite a secret on a guess. So was refusing every key file that shares no key with the hosts, since an operator may end a leaked key at once.
- **Test:** `test_rotation_of_the_manual_replaces_only_the_old_value`, which runs the commands of docs/operations.md, and `test_value_that_joins_a_deployed_one_is_refused` in tests/lab/test_tokens.py.
