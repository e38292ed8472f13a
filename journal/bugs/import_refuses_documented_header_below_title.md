# import_refuses_documented_header_below_title
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `A,B,Capacity` below a title of three cells was not found.
- **Cause:** It was taken for a link between the routers A and B.
- **Fix:** A row that names another column, or a title of `--column`, is the header.
- **Test:** `test_import_reads_an_ordinary_header` in `tests/lab/test_file_readers.py`.
