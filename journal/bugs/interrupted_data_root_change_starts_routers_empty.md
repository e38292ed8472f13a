# interrupted_data_root_change_starts_routers_empty
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The repeat of an interrupted change of `--data-root` kept the old directories, and every router started empty.
- **Cause:** The files were changed only if the option differed from `plan.json`, which was written first.
- **Fix:** The plan is saved with its `pending_changes`: the files to rename, the new settings and a new data root. The next run completes them.
- **Test:** `test_next_run_completes_a_failed_one` in tests/lab/test_regeneration.py.
