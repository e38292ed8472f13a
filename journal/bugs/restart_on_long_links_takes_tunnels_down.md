# restart_on_long_links_takes_tunnels_down
Status: fixed
- **Symptom:** In an idle ring of five routers with links of 150 ms, `router restart` makes tunnels `unconfirmed` for up to about 2 s. Links of 120 ms passed.
- **Cause:** By calculation, not by a trace: the evidence may be 600 ms plus the path's round trip old at the announcement, which is 1.2 s on two such links. The marker and the new connection take three to four more round trips of 300 ms, and evidence expires at 1.9 s.
- **Fix:** [Restart datagrams](../restart.md#evidence-without-a-connection) carry the evidence until the next connection is up. A restart that no evidence could outlast is refused at once.
- **Tests:** `Restart.KeepsTheEvidenceFlowingOnLongLinks`, `Restart.IsRefusedAtOnceIfNoEvidenceCouldOutlastIt` and `test_restarts_on_links_of_150_ms_interrupt_no_tunnel`.
