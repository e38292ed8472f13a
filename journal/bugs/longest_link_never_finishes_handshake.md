# longest_link_never_finishes_handshake
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link with a real delay of 200 ms never came up.
- **Cause:** TCP and TLS take two round trips, and shared a timeout of one hold time, which covers only one of the longest permitted round trips.
- **Fix:** TCP keeps that timeout. From the first byte written or read, TLS gets two hold times, which also covers a proxy that accepts at once. An attempt through a proxy that silently drops everything now lasts 1.6 s instead of 0.8 s.
- **Test:** `TransportPair.CompletesAHandshakeWhoseFourTraversalsTakeAHoldTime` in tests/unit/daemon/transport/transport_test.cc.
