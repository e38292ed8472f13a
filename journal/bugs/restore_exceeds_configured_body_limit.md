# restore_exceeds_configured_body_limit
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With `limits.max_body_bytes` lowered, `apply` restored none of 600 tunnels.
- **Cause:** The client split a batch at a fixed 1 MiB.
- **Fix:** It also halves a batch after a 413.
- **Test:** `test_apply_splits_a_batch_that_exceeds_the_body_limit` in `tests/lab/test_request_delivery.py`.
