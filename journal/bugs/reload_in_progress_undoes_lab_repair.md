# reload_in_progress_undoes_lab_repair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link that `lab repair` had repaired during a slow reload was cut again when the reload ended.
- **Cause:** The reload applied the emulation state that it had read at its start.
- **Fix:** A link keeps a state that was set after the file was read.
- **Test:** `test_slow_reload_keeps_a_repair_that_follows_its_start` in tests/lab/test_reload_races.py.
