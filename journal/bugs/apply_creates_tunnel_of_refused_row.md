# apply_creates_tunnel_of_refused_row
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A row was reported as refused, but its tunnel was saved without `diverse_from`.
- **Cause:** Nothing undid the first write of a row whose second write failed. A write without a response was also called refused.
- **Fix:** The first write is undone, conditionally. A write that may have taken effect has the outcome `unknown`, which is new in the JSON output.
- **Test:** `test_apply_leaves_no_tunnel_of_a_refused_pair` and `test_apply_does_not_call_a_write_without_response_refused` in `tests/lab/test_preconditions.py`.
