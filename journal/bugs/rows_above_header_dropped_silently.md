# rows_above_header_dropped_silently
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Links that a sort had moved above the header vanished.
- **Cause:** The reader dropped them as titles.
- **Fix:** A row with a known router at one end is an error, and other rows of several cells are listed. A hosts file refuses a host above its header.
- **Test:** `test_import_refuses_what_it_would_misread` in `tests/lab/test_file_readers.py`. `test_import_lists_skipped_rows_and_columns_of_other_units` in `tests/lab/test_file_readers.py`.
