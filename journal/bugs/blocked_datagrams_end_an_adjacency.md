# blocked_datagrams_end_an_adjacency
Status: fixed
- **Found by:** the exploration seed 18235765 on `8ee52fdc`, the only failure of 40,000 fresh seeds.
- **Symptom:** `r0_r1_0` starts to lose all datagrams at 50.57 s, and the lease of `r0` expires at 50.98 s. The stream works throughout.
- **Cause:** The link had a queue of 230 ms before. Each renewal was then so old that the lease was already due for a poll, so the one poll of that period was never rearmed.
  When `r0` next wrote to the stream, `r1` answered at once, but by datagram.
- **Fix:** A datagram that leaves its lease due for a poll rearms the poll. Moving that answer to the stream was tried too, and dropped: it also added frames toward a router that is merely late.
- **Test:** `Keepalives.FirewallAfterALongQueueEndsNoAdjacency`, which lost an adjacency in each of its 20 rounds.
