# old_record_wins_after_healing
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A healed partition brought the record of an earlier boot with a higher incarnation. Tunnels through that router went down until it had jumped past it.
- **Cause:** The newest version always replaced the router's links, and no order of versions can tell which boot runs.
- **Fix:** A record of another incarnation is flooded, but enters the graph only once a neighbor confirms one of its adjacencies, or none confirms an old one. That needs no timer. The checkers' exemption for hidden routers is gone. Not covered: an old record that the equally old record of a dead neighbor confirms.
- **Test:** `OldRecordTest.RecordOfAnEarlierBootWithAHigherIncarnationWithdrawsNoLink` in tests/unit/core/link_state/convergence_test.cc.
