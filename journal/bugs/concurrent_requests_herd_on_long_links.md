# concurrent_requests_herd_on_long_links
Status: open where a detour breaks a constraint that only the head-end knows
- **Found by:** a tester, a model.
- **Symptom:** Eight head-ends requested one tunnel each over eight empty parallel links, 450 ms away. One won in each round trip, and three got 503.
- **Cause:** After a refusal all losers chose the same next link, and only restorations could be detoured.
- **Fix:** A request that retries after 1.5 s may be detoured by the router that lacks room. Its path can then be longer than the shortest one, until the next reoptimization: by up to 40% for each detour, and by any amount if the head-end is 100 ms or more away. The head-end checks a detoured path against explicit hops, partners and the tunnel's other path, and tries again if it breaks them.
- **Test:** `LongLinks.ConcurrentRequestsSpreadOverParallelLinksInTime` and `ConcurrentRequestsSpreadOverParallelLinksOfVeryDifferentMetrics` in `tests/scenarios/admission/stale_database_test.cc`. With an explicit hop, all eight got 201 in 3 of 3 runs on real processes. `tests/known_issues/scripts/concurrent_requests_herd_on_long_links.py` shows the open case: three or four of eight protected requests get 503, because the shortest detour crosses the standby path.
- **Protected requests** took no detour at first, and three of eight got 503. Now all eight got 201 in 13 of 14 runs on real processes. The other run, beside builds and simulations, had six 503s whose messages were not kept. `ProtectedHerd.*` covers it.
- **Next step:** A Path could carry the routers and SRLGs that its detour must avoid.
