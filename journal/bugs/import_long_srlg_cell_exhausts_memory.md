# import_long_srlg_cell_exhausts_memory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A cell with 20,000 SRLGs aborted the import for lack of memory.
- **Cause:** Each word stored a copy of its whole cell, before the limit of 64 was checked.
- **Fix:** Each word stores a count, the limit is checked as names are added, and a repeated GML key is appended in place. `pomona` reports a failed allocation instead of aborting.
- **Test:** `test_import_refuses_what_it_would_misread` in `tests/lab/test_file_readers.py`.
