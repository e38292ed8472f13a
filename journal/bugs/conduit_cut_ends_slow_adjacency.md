# conduit_cut_ends_slow_adjacency
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The cut of a conduit of 128 links ended the adjacency of a healthy link of 64 kbit/s behind it.
- **Cause:** Each frame with a Splice listed every known failure, outside the send window.
- **Fix:** That list, which is only a hint for a search, takes at most a quarter of the window.
- **Test:** `LinkShares.CutOfALargeConduitKeepsASlowAdjacencyDownstream` in tests/scenarios/overload/link_shares_test.cc.
