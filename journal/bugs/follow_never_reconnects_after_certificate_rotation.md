# follow_never_reconnects_after_certificate_rotation
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `events --follow` lost a router for good after its certificate was replaced, and did not print the cause.
- **Cause:** The client read the trusted certificates once, and the follower printed only a new error code.
- **Fix:** The client loads a changed file before a handshake, and the follower prints each new message.
- **Test:** `test_follower_trusts_a_rotated_certificate` in tests/lab/test_regeneration.py.
