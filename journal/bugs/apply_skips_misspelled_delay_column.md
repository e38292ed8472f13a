# apply_skips_misspelled_delay_column
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `max_dely` was skipped with a warning, and the bound was lost.
- **Cause:** Titles were compared only with a column's first name.
- **Fix:** They are compared with the aliases too, and a transposition counts as one edit.
- **Test:** `test_apply_reads_units_in_titles_and_refuses_misspelled_aliases` in `tests/lab/test_file_readers.py`.
