# foreign_openflow10_flow_stops_all_traffic
Status: fixed
- **Found by:** a tester (a model), after `835256d0` had caused it.
- **Trigger:** another program adds a flow with `dl_vlan=0xffff` in OpenFlow 1.0.
- **Symptom:** the lease is never renewed, so all traffic of the switch stops within 30 s.
- **Cause:** OpenFlow 1.4 cannot express that match, so its strict deletion deleted nothing. The flow counts then differed after every new connection.
- **Fix:** a table with a wrong count is cleared and filled again in one bundle. The counts are now also compared after each correction.
- **Test:** `test_a_foreign_flow_that_no_strict_deletion_matches_is_removed`.
- **Cost:** that one bundle is as large as the table. If it is table 0, packets stop for two round trips, until the new lease.
