# import_reads_percent_column_as_bandwidth
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `Reservable (%)` was read as a bandwidth, and `Cost ($)` as the metric.
- **Cause:** Normalization removed the signs as punctuation.
- **Fix:** It keeps percent and currency signs, so such columns are listed as ignored.
- **Test:** `test_import_lists_skipped_rows_and_columns_of_other_units` in `tests/lab/test_file_readers.py`.
