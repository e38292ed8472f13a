# late_loop_loses_adjacency_to_previous_release
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** A router whose event loop stalled for 1.5 s lost its adjacency to a neighbor of 0.3.0.
- **Cause:** The stall notices were deleted when the [liveness thread](../liveness-thread.md) took over all keepalives. But 0.3.0 accepts none of that thread's datagrams.
- **Fix:** The notices are a part of protocol version 3. Their thread runs only while a link has that version, and serves only such links.
- **Test:** `RemoteLink.StalledEventLoopSendsOneNoticeUnlessTheLinkIsCut`, `LongStallReportsItsNoticeToItsOwnRouter` and `LinkWithALivenessPathGetsNoStallNotice`, and `LivenessThreadTest.EvidenceCrossesARouterOfProtocolVersion3`.
