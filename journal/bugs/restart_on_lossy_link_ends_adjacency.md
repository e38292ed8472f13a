# restart_on_lossy_link_ends_adjacency
Status: fixed
- **Symptom:** With links of 30 ms that lose 1 to 2% of their packets, about one `router restart` in 60 ends an adjacency, and its tunnels have outages of 0.4 to 2.6 s. Links without loss, or of 5 ms, passed 90 rounds.
- **Cause:** In both traced cases, one end's hello was lost twice, and arrived 780 ms late. The receiver resumed the adjacency on it, and so no longer retained it. The sender had just closed the connection at its handshake timeout of 800 ms, which the receiver took for a failure.
- **Fix:** An end that has the peer's hello has said that it is ready, so the peer may resume at any moment. It now keeps the connection until the restart's own timeout. The other end's lease could still expire while its last frame was late, so a keepalive datagram also resumes the adjacency. Restart datagrams carry the evidence meanwhile.
- **Test:** `Restart.OutlastsTheRepeatedLossOfAnyFrameOfItsHandshake` delays each frame of the handshake in turn.
