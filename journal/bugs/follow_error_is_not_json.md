# follow_error_is_not_json
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `--json events --follow` failed without a document.
- **Cause:** The error was only printed as text.
- **Fix:** The last line is an object with `error`.
- **Test:** `test_failure_to_follow_is_a_json_document` in tests/lab/test_observation.py.
