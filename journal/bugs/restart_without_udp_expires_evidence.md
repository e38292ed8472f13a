# restart_without_udp_expires_evidence
Status: open
- **Symptom:** In a ring of five routers whose links of 150 ms pass through TCP proxies, each of three restarts made tunnels `unconfirmed`, with recorded outages of up to 2.3 s. `router restart` exited with 1, but only afterward. Links of 30 ms passed.
- **Cause:** [Restart datagrams](../restart.md#evidence-without-a-connection) need UDP. Without them the evidence pauses for the four round trips of a new connection.
- **Untried:** Refusing the restart if a long link has delivered no datagram.
- **Test:** `tests/known_issues/scripts/restart_without_udp_expires_evidence.py`.
