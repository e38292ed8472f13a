# import_copies_empty_reverse_cells_unlisted
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An empty cell under `Z to A` took the value of the other direction, and the import did not list that.
- **Cause:** The reverse edge starts as a copy.
- **Fix:** The import lists those rows.
- **Test:** `test_import_lists_the_cells_that_it_copies_to_the_reverse_direction` in tests/lab/test_tables.py.
