# invalid_utf8_description_breaks_repeated_add
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A Latin-1 description was saved with U+FFFD, and the repeat of the command failed.
- **Cause:** The JSON encoder replaces invalid bytes, and `add` compared with the original ones.
- **Fix:** `--description` refuses text that is not UTF-8, as the table reader does.
- **Test:** `test_an_argument_never_gets_another_meaning` in `tests/lab/test_preconditions.py`.
