# import_advises_wrong_unit_for_gbit_column
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `Capacity (Gbit/s)` was refused, with the advice to call it `capacity_mbps`.
- **Cause:** Only `gbps` was a unit, and the advice named the first similar column.
- **Fix:** The usual spellings of a unit are read, and bytes are not taken for bits. The advice names the closest columns.
- **Test:** `test_import_reads_an_ordinary_header` in `tests/lab/test_file_readers.py`. `test_import_refuses_what_it_would_misread` in `tests/lab/test_file_readers.py`.
