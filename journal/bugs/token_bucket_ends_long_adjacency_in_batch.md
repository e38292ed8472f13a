# token_bucket_ends_long_adjacency_in_batch
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Batches from both ends ended the adjacency of a link with 1 Mbit/s, 50 ms and a token bucket of 32,000 bytes.
- **Cause:** The bucket inflated the measured rate, from which the window computed the bytes that had left the queue. And each end blamed the queue on the other direction, so neither shrank in time.
- **Fix:** The bytes in flight exceed the measured window by at most half of the last round trip's, and only without a queue. Only a small window ignores the opposite queue. Payload raises the measured size to twice its bytes instead of four times. In the simulator, 256 kbit/s with 100 ms and a bucket of 8,000 bytes still loses an adjacency in 2 of 8 seeds.
- **Test:** `LongSlowLinks.TokenBucketKeepsItsAdjacencyUnderBatchesFromBothEnds` in tests/scenarios/overload/link_shares_test.cc.
