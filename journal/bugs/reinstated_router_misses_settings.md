# reinstated_router_misses_settings
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that returned lacked a `--set` of the runs without it. The fix of `reinstated_router_loses_its_edits` had caused this.
- **Cause:** Its kept file was not updated, so the old value counted as an edit.
- **Fix:** Settings apply to the files in `removed/` too.
- **Test:** `test_reinstated_router_keeps_its_generation_and_its_edits` in tests/lab/test_regeneration.py.
