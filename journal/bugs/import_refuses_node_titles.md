# import_refuses_node_titles
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The titles `Node A` and `Node Z` were refused.
- **Cause:** `node_z` was no alias.
- **Fix:** It is one, as are `router_z` and `device_z`.
- **Test:** `test_import_reads_an_ordinary_header` in `tests/lab/test_file_readers.py`.
