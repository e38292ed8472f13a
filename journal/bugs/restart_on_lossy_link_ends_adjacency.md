# restart_on_lossy_link_ends_adjacency
Status: open; no fix was tried
- **Symptom:** With links of 30 ms that lose 1 to 2% of their packets, about one `router restart` in 60 ends an adjacency, and its tunnels have outages of 0.4 to 2.6 s. Links without loss, or of 5 ms, passed 90 rounds.
- **Cause:** In both traced cases, one end's hello was lost twice, and arrived 780 ms late. The receiver resumed the adjacency on it, and so no longer retained it. The sender had just closed the connection at its handshake timeout of 800 ms, which the receiver took for a failure.
- **Why it stays:** An end would have to retain the adjacency, and hold its signaling, until the other has confirmed the resumption. Even then, the second connection would come about 0.9 s late, which can outlast the evidence.
- **Test:** `tests/known_issues/scripts/restart_on_lossy_link_ends_adjacency.py`, expected to fail. It depends on random losses.
