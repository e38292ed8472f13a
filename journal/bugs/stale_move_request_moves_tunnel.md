# stale_move_request_moves_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel left a link 4 s after its congestion had ended.
- **Cause:** A request to move had no expiry at the head-end.
- **Fix:** It expires after 1.2 s, as it does at the owner of the link.
- **Test:** `PendingRequest.MoveRequestExpiresWhileAChangeIsBeingSaved` in `tests/scenarios/steering/pending_request_test.cc`.
