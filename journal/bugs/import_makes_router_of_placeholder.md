# import_makes_router_of_placeholder
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `TBD` at the end of a link became a router, and with it a path that does not exist.
- **Cause:** The ends were not checked for placeholders.
- **Fix:** Such a row is an error, like one with an empty end.
- **Test:** `test_import_refuses_what_it_would_misread` in `tests/lab/test_file_readers.py`.
