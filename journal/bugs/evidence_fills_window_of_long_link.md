# evidence_fills_window_of_long_link
Status: fixed
- **Found by:** a tester (a model), as a lead.
- **Symptom:** 1,000 tunnels on a link of 256 kbit/s and 200 ms took 44 s to restore in the simulator, and then kept reading `unconfirmed`.
- **Cause:** Ages that were on their way counted as queued, and filled the window.
- **Fix:** That of slow_start_times_out_batch_that_fits. They take 13 s, and stay confirmed.
- **Test:** `LongSlowLinks.EvidenceLeavesRoomForSetups` in tests/scenarios/overload/link_shares_test.cc.
