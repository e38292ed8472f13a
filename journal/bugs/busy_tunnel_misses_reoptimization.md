# busy_tunnel_misses_reoptimization
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel with a pending resize did not return to a repaired link.
- **Cause:** The pass skipped a busy tunnel for good.
- **Fix:** The pass marks each tunnel, which is reoptimized as soon as it can move, up to 3 s after the trigger. A request without an LSP does not prevent that.
- **Test:** `PendingRequest.PreventsNoReoptimization` in `tests/scenarios/steering/pending_request_test.cc`.
