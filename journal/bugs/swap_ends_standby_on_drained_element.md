# swap_ends_standby_on_drained_element
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply BACKUP --return-to-paths` ended the standby path of a tunnel that crossed a drained router, and exited with 1.
- **Cause:** A swap releases the standby, and no new one may enter a drained element. The plan counted on the tunnel's present use of that element.
- **Fix:** A tunnel with a standby path takes part in no swap while one of its paths is on a drain. It stays off its path, which the command reports.
- **Test:** `test_return_to_paths_swaps_no_standby_on_a_drain` in tests/lab/test_standby_tools.py.
