# queue_after_lost_datagrams_ends_adjacency
Status: open
- **Found by:** the exploration seed 19110450, on a commit that was not kept.
- **Symptom:** A link loses all datagrams for 300 ms, and then gets a queue of 249 ms in both directions. Its lease expires, although it survives either fault alone.
- **Probable cause:** The lost keepalives leave both ends with old echoes. The poll leaves 350 ms before the expiry, and its answer takes 498 ms.
- **Attempt:** 200 ms more for a lease whose peer is heard after the time of its poll. One of 60 rounds still lost the adjacency, against two. It also failed
  `FailureDetection.FramesBufferedDuringAPauseDoNotRenewTheLease`, so it was dropped.
- **Test:** `Keepalives.QueueAfterLostDatagramsEndsNoAdjacency` expects the failure.
