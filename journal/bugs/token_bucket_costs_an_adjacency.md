# token_bucket_costs_an_adjacency
Status: open for a burst of payload behind a bucket that holds 0.5 s of the rate or more. Fixed for idle links
- **Found by:** a developer (a model), in the simulator.
- **Symptom:** A link of 64 kbit/s behind a token bucket of 4,096 bytes loses its adjacency once or twice after it connects. One of 256 kbit/s and 100 ms, with 8,000 bytes, loses it under batches of 800 tunnels from both ends in 2 of 8 seeds.
- **Cause:** The bucket passes frames at any speed until it is empty, so the window grows beyond what the rate delivers within a lease.
- **Why it is hard:** Until its bucket is empty, such a link cannot be told from a fast one. A window is safe only after about twice its size has passed in one busy period. A fast link must admit 64 KiB within six round trips (`SendWindowTest.FastIdleLinkAdmitsABurstAtOnce`), which allows no such proof.
- **Tried:** Growth beyond the measured size only up to half of the bytes of the current busy period. In the simulator, with 64 to 4,000 kbit/s, 1 to 100 ms, six seeds each, idle and then under batches from both ends:

  | The limit applies | Gain | Why it was dropped |
  | --- | --- | --- |
  | Always | No loss up to 20 ms, with buckets of up to 1 s. With 100 ms, losses remain from buckets of 250 ms | Each direction of every link needs 144 KB of probes instead of 27 KB. A fast link of 150 ms still has 1,490 bytes after six round trips. A late head-end's batch times out (`OverloadTest.LateHeadEndGoesOnWithRemainingWork`) |
  | For the first 16 KB | No loss at 64 kbit/s up to 20 ms | It moves the failure: 1 Mbit/s with 31 KB loses its adjacency in 6 of 6 seeds instead of none |
  | For the first 8 KB, below a round trip of 6 ms | No loss with buckets of up to 6,000 bytes | The same, with 32,000 bytes |

  Without these, buckets of up to 125 ms of their rate lost an adjacency in 1 of 144 runs. A configured rate for each link would solve it.
- **Fix:** The [lease outlasts the burst](../send-window.md#outlasting-a-wrong-window) instead. Both cases of the symptom pass.
- **What remains:** One frame of payload that takes over 0.6 s, or a window that takes over 3.5 s.
- **Test:** `LongSlowLinks.IdleLinkBehindATokenBucketKeepsItsAdjacency` fails without the fix. `tests/known_issues/scripts/token_bucket_costs_an_adjacency.py` shows the open case.
