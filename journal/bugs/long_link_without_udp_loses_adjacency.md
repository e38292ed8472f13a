# long_link_without_udp_loses_adjacency
Status: fixed
- **Found by:** a tester, a model. This also covers `lossy_links_lose_adjacency_at_start`.
- **Symptom:** An idle link of 200 ms without UDP lost its adjacency while its window opened. A new link of 150 ms lost it after one lost TCP segment.
- **Cause:** A lease counted from its echo, and got the round trip back only once a datagram had arrived. So the link's own round trip took half of the lease, and one more for a probe or a retransmission took the rest.
- **Fix:** That of [queue_after_lost_datagrams_ends_adjacency](queue_after_lost_datagrams_ends_adjacency.md), which credits the round trip on every link.
- **Test:** `AdjacencyTest.LeaseCreditsTheRoundTripOfAFrameThatFindsTheRouterRunning`.
