# import_copies_reverse_values_unlisted
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A direction took values from its reverse under "Nothing was assumed".
- **Cause:** The merge reported nothing.
- **Fix:** It is listed and documented.
- **Test:** `test_import_pairs_directions_whatever_their_port_names` in `tests/lab/test_file_readers.py`.
