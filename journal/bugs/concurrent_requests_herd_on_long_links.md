# concurrent_requests_herd_on_long_links
Status: open for protected requests, and by reading where a detour breaks a constraint
- **Found by:** a tester, a model.
- **Symptom:** Eight head-ends requested one tunnel each over eight empty parallel links, 450 ms away. One won in each round trip, and three got 503.
- **Cause:** After a refusal all losers chose the same next link, and only restorations could be detoured.
- **Fix:** A request that retries after 1.5 s may be detoured by the router that lacks room. Its path can then be longer than the shortest one, until the next reoptimization: by up to 40% for each detour, and by any amount if the head-end is 100 ms or more away. The head-end checks a detoured path against explicit hops and partners, and tries again if it breaks them.
- **Test:** `LongLinks.ConcurrentRequestsSpreadOverParallelLinksInTime` and `ConcurrentRequestsSpreadOverParallelLinksOfVeryDifferentMetrics` in `tests/scenarios/admission/stale_database_test.cc`. With an explicit hop, all eight got 201 in 3 of 3 runs on real processes. `tests/known_issues/scripts/concurrent_requests_herd_on_long_links.py` shows the open case: three of eight protected requests get 503, because their Paths take no detour.
