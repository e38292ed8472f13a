# invalid_revision_is_unconditional
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `--if-revision -1`, or a number above 2^64-1, deleted or changed the tunnel whatever its revision.
- **Cause:** CLI11 converts with `strtoull`, which wraps and saturates to the value that means "any revision".
- **Fix:** Every integer option must be a decimal number within its type, every other number finite, and `--if-revision` below 2^64-1. A leading 0 no longer means octal, and hexadecimal is refused.
- **Test:** `test_an_argument_never_gets_another_meaning` in `tests/lab/test_preconditions.py`.
