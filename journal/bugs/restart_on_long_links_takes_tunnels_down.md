# restart_on_long_links_takes_tunnels_down
Status: open; no fix was tried
- **Symptom:** In an idle ring of five routers with links of 150 ms, `router restart` makes tunnels `unconfirmed` for up to about 2 s. Links of 120 ms passed.
- **Cause:** By calculation, not by a trace: the evidence may be 600 ms plus the path's round trip old at the announcement, which is 1.2 s on two such links. The marker and the new connection take three to four more round trips of 300 ms, and evidence expires at 1.9 s.
- **Why it stays:** The remedy is to pass the connections to the new program, and OpenSSL cannot export a connection's state. A refusal by that calculation is untried; it would leave such networks only a restart that stops the process.
- **Test:** `tests/known_issues/scripts/restart_on_long_links_takes_tunnels_down.py`, expected to fail.
