# large_head_end_stalls_on_link_loss
Status: fixed
- **Found by:** the tester `stress`, a model.
- **Symptom:** The cut of a link with 200,000 tunnels of one head-end stalled it for over 2 s, and cost a healthy adjacency.
- **Cause:** One slice released and failed every hop, and published, tore down and queued every tunnel.
- **Fix:** A slice releases or fails 4,096 hops and takes 1,024 tunnels down. The other tunnels read as down at once, and their events follow in later slices. Marking them is still one pass over all hops and tunnels. With 200,000 tunnels, ten times the default limit, a stall of 0.26 to 0.34 s remains. On two busy cores it once took 0.53 s, and cost the adjacency.
- **Test:** `LargeHeadEnd.ReportsAllLostTunnelsDownBeforeItHasTornThemDown` and `LargeHeadEnd.ReleasesTheReservationsOfALostLinkInSeveralSlices` in `tests/scenarios/large_head_end_test.cc`.
