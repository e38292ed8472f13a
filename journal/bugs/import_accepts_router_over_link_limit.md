# import_accepts_router_over_link_limit
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The import accepted a router with 300 links.
- **Cause:** Only parallel links were counted.
- **Fix:** The import and the topology reader count the links of each router.
- **Test:** `test_import_refuses_what_it_would_misread` in `tests/lab/test_file_readers.py`.
