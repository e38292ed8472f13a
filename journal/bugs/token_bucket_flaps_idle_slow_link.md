# token_bucket_flaps_idle_slow_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An idle link of 64 kbit/s behind a token bucket of 4,096 bytes lost its adjacency every few seconds.
- **Cause:** The bucket passed the first probe at once, and the next, four times larger one outlasted the lease. Each new connection repeated that.
- **Fix:** Connections that start within a minute after such a loss send no probes, and only payload opens their windows. The first probes of each end can still cost one adjacency.
- **Test:** `LongSlowLinks.IdleLinkBehindATokenBucketKeepsItsAdjacency` in tests/scenarios/overload/link_shares_test.cc.
