# quick_key_rotation_overtakes_proof
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A scripted key rotation closed a link of 50 ms.
- **Cause:** The reload that removed the old key ran while the peer's proof of the new one was in flight.
- **Fix:** Such a connection waits up to one hold time for the proof. The reload answers only once each peer has proved a key or is disconnected, so revoking a connected peer takes 0.8 s longer.
- **Test:** `TransportPair.KeepsTheConnectionIfARotationOvertakesTheKeyProof` and `ReportsKeyProofsOnlyOnceARevokedPeerIsDisconnected` in tests/unit/daemon/transport/transport_test.cc.
