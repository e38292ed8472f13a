# preemption_reply_ends_slow_adjacency
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that preempted 400 tunnels ended the adjacency of a link of 64 kbit/s, and was refused.
- **Cause:** Signaling was never fragmented, so leases waited behind a Resv of 13 kB. Long routes, the victims of a Path and traces could do the same.
- **Fix:** Signaling that exceeds the window travels in fragments, if the peer's hello accepts them; a router of the previous release gets it whole. The receiver adds the transfer time to the age of a Resv, and no keepalive lists its label meanwhile. The names of victims follow the Resv in small messages, so they do not delay the setup.
- **Test:** `LinkShares.ResvWithManyVictimsKeepsASlowAdjacency` in tests/scenarios/overload/link_shares_test.cc; `FramePacerTest.LargeResv*` in tests/unit/core/adjacency/frame_pacer_test.cc. Either half of the fix saves the adjacency, so the first test fails only without both. The second fails without fragments, and `LinkShares.NamesOfManyVictimsTravelApartFromTheResv` without the small messages.
