# apply_reports_saved_rows_as_refused
Status: fixed
- **Found by:** None.
- **Symptom:** A write whose response was lost was reported as refused, although it took effect.
- **Cause:** Every error counted as a refusal.
- **Fix:** A write that was sent and got no verdict has the outcome `unknown`.
- **Test:** `test_apply_does_not_call_a_write_without_response_refused` in `tests/lab/test_preconditions.py`.
