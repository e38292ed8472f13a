# abandoned_lsps_end_adjacency_to_old_router
Status: fixed
- **Found by:** a tester (a model), on `fa54874`.
- **Trigger:** a_b has an SRLG, carries 2,000 tunnels without another path, and is cut. b's AbandonedLsps travel to a over the healthy link b_c of 64 kbit/s. c runs `85f90f3`.
- **Symptom:** b_c loses its adjacency, which isolates b.
- **Cause:** src/core/adjacency/frame_pacer.cc. remove_oversized_parts now skips urgent plan messages (has_bulk_plan_messages), and remove_oversized_signaling returns at once for a peer without accepts_signaling_fragments. So toward an old router, a message of 500 LSPs leaves whole, and the lease waits behind it. `85f90f3` fragmented it in the plan stream. See also abandoned_lsps_block_signaling_on_slow_link.
- **Fix:** A large urgent message travels in plan fragments, which `85f90f3` reassembles. See abandoned_lsps_block_signaling_on_slow_link.
- **Test:** `FramePacerTest.LargeUrgentMessageTravelsInPlanFragments` in tests/unit/core/adjacency/frame_pacer_test.cc.
