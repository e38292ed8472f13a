# queue_after_lost_datagrams_ends_adjacency
Status: fixed
- **Found by:** the exploration seed 19110450, on a commit that was not kept.
- **Symptom:** A link loses all datagrams for 300 ms, and then gets a queue of 249 ms in both directions. Its lease expires, although it survives either fault alone.
- **Cause:** The lost keepalives leave both ends with old echoes. The poll leaves 350 ms before the expiry, and its answer takes 498 ms.
- **Attempt:** 200 ms more for a lease whose peer is heard after the time of its poll. One of 60 rounds still lost the adjacency, against two. It also failed
  `FailureDetection.FramesBufferedDuringAPauseDoNotRenewTheLease`, so it was dropped.
- **Fix:** The lease also credits the round trip of a message, up to one hold time, if the router has sent within the last keepalive interval. A message that waited during a pause gets no such credit.
- **Cost:** An attacker who delays datagrams can lengthen a lease by that much. Evidence is unaffected.
- **Test:** `Keepalives.QueueAfterLostDatagramsEndsNoAdjacency`.
