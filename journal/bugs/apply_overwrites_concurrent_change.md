# apply_overwrites_concurrent_change
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A table with every column silently undid another client's acknowledged change.
- **Cause:** Its writes carried no revision.
- **Fix:** Every write carries the revision that was read, also for a backup.
- **Test:** `test_apply_with_all_columns_keeps_a_concurrent_change` in `tests/lab/test_preconditions.py`.
