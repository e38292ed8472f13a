# undrain_wait_returns_early
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `undrain srlg --wait` returned before a tunnel moved back.
- **Cause:** The first change of a head-end's topology digest was taken for the whole undrain.
- **Fix:** The command waits until every router of the drain has advertised its changes, and all topology digests are equal.
- **Test:** `test_undrain_waits_for_the_records_of_distant_routers` in tests/lab/test_incomplete_view.py.
