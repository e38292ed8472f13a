# truncated_search_refuses_request
Status: fixed
- **Found by:** a model that compared the documents.
- **Symptom:** A request with `max_hops` and `max_delay_us`, with loose explicit hops, or that must move its partner could get 409 although a path exists. By the code, so could one with only `max_delay_us` in a large network.
- **Cause:** A search that had reached its effort limit counted as having no path. That included the fallback to the least delay.
- **Fix:** That fallback needs at most one label for each router and hop count, so it has no limit now, and both bounds are exact. The other two problems are NP-hard: if a search was truncated, the request or preview gets 503. The cost: such a request that truly cannot fit gets 503 too. On the empty topology of `pomona-600`, none of 500 random queries each with 1, 2 and 3 loose hops or for a diverse pair was truncated, and 12 of 500 with 5 loose hops.
- **Test:** `PathFinderTest.MeetsBothBoundsBeyondTheEffortLimit` in `tests/unit/core/paths/path_finder_test.cc`, and `ConstrainedPaths.TruncatedSearchIsNoRefusal` in `tests/scenarios/admission/constraints_test.cc`.
