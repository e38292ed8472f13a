# queued_write_starts_after_close
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A DELETE that waited behind another write started 1.5 s after its client had closed.
- **Cause:** Only the HTTP layer looked for a closed connection, before the write entered its queue.
- **Fix:** The head-end asks its host again when it starts the write. The cost is one `poll` call for each write.
- **Test:** `test_a_queued_write_does_not_start_after_its_client_has_closed` in `tests/lab/test_request_delivery.py`.
