# crash_after_cut_hides_tunnel_from_srlg_report
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** After a cut and a crash of the head-end, the whole outage was `head_end_down`, and `--srlg` omitted the tunnel.
- **Cause:** The outage stayed in memory for up to 4.4 s, and nothing examined why a tunnel stayed down after a start.
- **Fix:** A pass follows 0.4 s after each failure of an own tunnel. A tunnel that is still down 2 s after a start gets a `link_failure` from the start on, if a link of its saved path is down. A repaired tunnel whose head-end crashes within those 0.4 s still has only `head_end_down`.
- **Test:** `OutageRecords.TunnelThatIsDownAfterACrashNamesTheFailedLinkOfItsPath` in tests/scenarios/restoration/outage_records_test.cc. `OutageStoreTest.FailedLinkTakesOverFromTheOutageOfTheHeadEnd` in tests/unit/daemon/outages/outage_store_test.cc.
- **Cost:** One more transaction at each head-end that a failure hits. No repair waits for it.
