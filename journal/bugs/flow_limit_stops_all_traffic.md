# flow_limit_stops_all_traffic
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** one flow more than a table's `flow_limit`.
- **Symptom:** after 29 s the switch forwards nothing.
- **Cause:** the refused flow failed its bundle, and so did each repetition with all flows. The lease was in that bundle.
- **Fix:** the error names the change, from which the forwarder learns the table's size. It programs what fits, reports the rest, and tries again after each lease. A prefix drops its packets while a longer one within it has no flow, since those packets would enter the wrong tunnel.
- **Test:** `test_a_flow_beyond_the_limit_stops_only_its_own_tunnel`, `FlowReconcilerTest.FullTableSendsNoPacketIntoTheTunnelOfAShorterPrefix`.
