# by_failure_counts_tunnel_twice
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `failure_summary_counts_tunnel_twice`.
- **Symptom:** A failure counted a tunnel once for each outage. Cuts of two conduits 150 ms apart were one unnamed failure with a median of 169 ms, although no tunnel was down for over 24. A dead router was two failures, and could blame a conduit. A tunnel that was deleted while down read as restored.
- **Cause:** Outages were grouped by time alone, and measured from the group's first start.
- **Fix:** They must also share a link, an SRLG or a failure of routers, which each outage now names. Each tunnel counts once, with its own downtime. On 60 routers, one link of a conduit was dated 392 ms before the others, so outages of one element also join if they overlap. A router with one link, or with all links in one SRLG, cannot be told from that link or SRLG.
- **Test:** `Failures.CountsATunnelWithTwoOutagesOnce`, `Failures.CutsOfTwoConduitsAreTwoFailuresWithEachTunnelsOwnDuration`, `Failures.DeadRouterIsOneFailureWithItsOwnTunnelsAndBlamesNoSrlg`, `Failures.DeletedTunnelNeverReturns` in tests/unit/reports/failures_test.cc. `OutageRecords.DeadRouterIsNamed` in tests/scenarios/restoration/outage_records_test.cc.
- **Cost:** A column `routers` in the outage file, which 0.3.0 ignores.
