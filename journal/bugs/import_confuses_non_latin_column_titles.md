# import_confuses_non_latin_column_titles
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** All titles without Latin letters counted as one column.
- **Cause:** Normalization removed every byte outside ASCII.
- **Fix:** It keeps the letters of all scripts, and folds their case with ICU.
- **Test:** `test_import_reads_an_ordinary_header` in `tests/lab/test_file_readers.py`.
