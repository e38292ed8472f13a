# restart_on_lossy_link_ends_adjacency
Status: open; no fix was tried
- **Symptom:** With links of 30 ms that lose 1 to 2% of their packets, about one `router restart` in 60 ends an adjacency, and its tunnels have outages of 0.4 to 2.6 s. Links without loss, or of 5 ms, passed 90 rounds.
- **Cause:** From the logs: the neighbor has resumed the adjacency, and no longer retains it, while the restarted end has not. That end closes the connection at its handshake timeout, 0.9 s after its start, which the neighbor takes for a failure. Why the handshake takes so long was not traced.
- **Why it stays:** The neighbor could retain the adjacency until the restarted end has confirmed the resumption. It would have to hold its signaling until then too.
- **Test:** `tests/known_issues/scripts/restart_on_lossy_link_ends_adjacency.py`, expected to fail. It depends on random losses.
