# token_bucket_costs_an_adjacency
Status: open; slower growth and suspended probes made it rarer, and ended the flapping of an idle link
- **Found by:** a developer (a model), in the simulator.
- **Symptom:** A link of 64 kbit/s behind a token bucket of 4,096 bytes loses its adjacency once or twice after it connects. One of 256 kbit/s and 100 ms, with 8,000 bytes, loses it under batches of 800 tunnels from both ends in 2 of 8 seeds.
- **Cause:** The bucket passes frames at any speed until it is empty, so the window grows beyond what the rate delivers within a lease.
- **Fix:** None yet.
- **Test:** `LongSlowLinks.IdleLinkBehindATokenBucketStopsFlapping` in tests/scenarios/link_shares_test.cc accepts these two losses.
