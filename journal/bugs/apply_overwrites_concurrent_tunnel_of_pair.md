# apply_overwrites_concurrent_tunnel_of_pair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two new rows that name each other replaced another client's tunnel.
- **Cause:** The second write of the first row was unconditional, and was sent even after the first had failed.
- **Fix:** It expects the revision that the first returned, and is skipped after a failure.
- **Test:** `test_apply_of_a_mutual_pair_keeps_a_concurrent_tunnel` in `tests/lab/test_preconditions.py`.
