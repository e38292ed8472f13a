# interrupted_config_generate_loses_edits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The repeat of an interrupted run lost the edits of the routers that moved.
- **Cause:** It looked for each file under the new host only.
- **Fix:** The plan is saved with its `pending_changes`: the files to rename, the new settings and a new data root. The next run completes them.
- **Test:** `test_next_run_completes_a_failed_one` in tests/lab/test_regeneration.py.
