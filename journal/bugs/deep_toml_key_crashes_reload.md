# deep_toml_key_crashes_reload
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A dotted key of 100,000 parts ended a reload, `--check` and each start with SIGSEGV.
- **Cause:** toml++ limits nested values, but walks the tables of a dotted key recursively.
- **Fix:** `parse_toml`, now the only caller of the library's parser, first refuses a key of more than 8 parts. It skips strings and comments, so no valid configuration is affected.
- **Test:** `test_an_invalid_file_gives_status_2_and_names_the_cause[deep_key]` and `[deep_table]` in `tests/lab/test_daemon.py`; `RouterConfig.DotsInStringsAndCommentsAreNoKeyParts`.
