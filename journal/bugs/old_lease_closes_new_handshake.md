# old_lease_closes_new_handshake
Status: fixed
- **Found by:** a tester (a model), as a lead.
- **Symptom:** After a silent failure, the dialer's new connection was closed again if the acceptor's old lease expired during its handshake.
- **Cause:** Closing a stream closed all of its connections.
- **Fix:** It closes only the connection that the router knows.
- **Test:** `TransportPair.ClosingTheOldConnectionSparesANewHandshake` in tests/unit/daemon/transport/transport_test.cc.
