# readers_refuse_tables_of_last_release
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Tables with `Device Z` beside `Z End`, the router `NAN`, a footnote mark in a title, or a title row with a number were refused.
- **Cause:** The new checks and aliases of the readers were too broad.
- **Fix:** The new aliases count only without another far end, `NAN` is a name, superscripts are dropped, and `apply` refuses a row above the header only if its head-end is a router.
- **Test:** `test_import_reads_an_ordinary_header` and `test_apply_tells_a_title_from_a_tunnel_by_the_routers` in `tests/lab/test_file_readers.py`.
