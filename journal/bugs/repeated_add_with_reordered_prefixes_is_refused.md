# repeated_add_with_reordered_prefixes_is_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repeated `tunnel add` was refused if it listed the same prefixes in another order.
- **Cause:** The lists were compared in order.
- **Fix:** Prefixes, SRLGs and groups are compared as sets.
- **Test:** `test_repeated_add_may_reorder_its_prefixes` in tests/lab/test_tables.py.
