# apply_refuses_unit_in_title
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `Bandwidth (Mbit/s)` was refused.
- **Cause:** Only `mbps` was a unit.
- **Fix:** The usual spellings of a unit are read in every table.
- **Test:** `test_apply_reads_units_in_titles_and_refuses_misspelled_aliases` in `tests/lab/test_file_readers.py`.
