# bidirectional_replace_deletes_reverse_prefixes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repeated `tunnel add --bidirectional` failed once the reverse direction had prefixes, and with `--replace` it deleted them.
- **Cause:** The reverse request had no prefixes, and was compared and replaced as a whole.
- **Fix:** It keeps the saved ones.
- **Test:** `test_repeated_bidirectional_add_keeps_the_reverse_prefixes` in tests/lab/test_command_reports.py.
