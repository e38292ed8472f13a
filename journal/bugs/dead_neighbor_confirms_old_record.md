# dead_neighbor_confirms_old_record
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router and its neighbor died together in a partition, and the router returned with an empty disk and an earlier clock. When the partition healed, its old record took down tunnels whose links had never failed.
- **Cause:** The record of the dead neighbor counted as a confirmation of the old record.
- **Fix:** While a router is reachable, only a reachable neighbor confirms a record of another boot. Each keepalive tick looks at the deferred records again, since reachability can change elsewhere.
- **Test:** `OldRecordTest.DeadNeighborConfirmsNoRecordOfAnEarlierBoot`.
