# full_bottleneck_delays_evidence
Status: open
- **Found by:** running `Rates/SharedBottleneck.RestorationOverItKeepsEveryAdjacency/1` with other simulator seeds.
- **Trigger:** A cut moves 2,000 tunnels onto 45 links that share 1 Mbit/s.
- **Symptom:** Restored tunnels read `unconfirmed` for 70 to 190 ms, about 100 times in one run, and still 10 s after the cut. No adjacency is lost. That test reads the tunnels at 10 s, so it fails with 2 of 10 seeds, and 3 of 12 on `ca65520a`.
- **Cause:** Not traced. The late reports concerned the tunnels of one link at a time, so its list of ages probably waits for its small window.
- **Test:** `SharedBottleneck.StillReportsRestoredTunnelsUnconfirmed` in tests/scenarios/overload/link_shares_test.cc, which asserts the symptom. `tests/known_issues/scripts/full_bottleneck_delays_evidence.py` shows the open bug.
