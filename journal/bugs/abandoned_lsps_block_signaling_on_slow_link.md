# abandoned_lsps_block_signaling_on_slow_link
Status: fixed
- **Found by:** a tester (a model), on `fa54874`.
- **Trigger:** a_b has an SRLG, carries 3,000 tunnels without another path, and is cut. b's AbandonedLsps travel to a over the healthy link b_c of 64 kbit/s. 0.3 s later, a batch at b adds 40 tunnels to c, which fit.
- **Symptom:** 20 to 26 of them get 503 after 5 s. With 2,000 cut tunnels, a single PUT takes 2.9 s instead of 0.2 s.
- **Cause:** urgent plan messages now count as signaling (FramePacer::remove_oversized_signaling, src/core/adjacency/frame_pacer.cc; get_plan_budget, router_frames.cc). That was meant for ledger queries, but AbandonedLsps is urgent too (PlanForwarder::send_payload), and a planned one has up to 500 LSPs (kSliceUnits / kPlannedRepairUnits). While its fragments leave, the signaling budget is 0, so one frame of signaling passes for each such message. By the source, PathErrs, repairs and failure notifications wait as well; that was not run.
- **Fix:** Only urgent messages of up to 512 bytes count as signaling. Larger ones overtake the queued plans, but travel in the plan stream, as in `85f90f3`. A ledger query names at most 4 links, so that its reply is small enough. Cost: a long list of abandoned LSPs waits for the plan message in progress, and a query for many links takes several messages.
- **Test:** `LinkShares.AbandonedLspsLeaveRoomForSetups` in tests/scenarios/overload/link_shares_test.cc.
