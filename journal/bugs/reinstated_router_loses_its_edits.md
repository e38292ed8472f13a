# reinstated_router_loses_its_edits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that one run had left out returned without its edits.
- **Cause:** Its file was deleted.
- **Fix:** The file moves to `removed/`, and returns with the router.
- **Test:** `test_reinstated_router_keeps_its_generation_and_its_edits` in tests/lab/test_regeneration.py.
