# queue_after_lost_thread_datagrams_ends_adjacency
Status: fixed
- **Found by:** a model that measured, for several timers, the longest queue that a link survives.
- **Symptom:** A relayed link lost its datagrams for up to 500 ms, and then had a queue of 200 to 210 ms. Its adjacency ended, although it should survive 250 ms.
- **Cause:** The neighbor's poll arrived in time, but echoed the last keepalive of the loop. That is old while the [liveness threads](../liveness-thread.md) relay, so it renewed nothing. `Keepalives.QueueAfterLostDatagramsEndsNoAdjacency` missed this: after its first round, the recent loss keeps the link from being relayed.
- **Fix:** A frame also echoes the latest timestamp that the sender's thread has received, and the later echo renews the lease. The link then survives 340 ms.
- **Test:** `Keepalives.QueueAfterTheDatagramsOfTheThreadsStopEndsNoAdjacency`.
