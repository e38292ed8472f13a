# delay_search_at_limit_ignores_preemption
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A search under `max_delay_us` or `max_hops` that reached its effort limit returned the path of least delay or fewest hops, whatever that congested or preempted, and also over drained links.
- **Cause:** The fallback dropped the penalties together with the metric, although only the metric allows exponentially many labels.
- **Fix:** The fallback minimizes preemptions, drains and congestion as usual, and then the delay or the hop count. A node then has one label for each hop count and sum of penalties. The old fallback remains behind it, so that a path is found whenever one exists. A head-end searches for a free path first, so even that one preempts only if it must.
- **Cost:** Up to a quarter more effort for a search that reaches both limits.
- **Test:** `PathFinderTest.AvoidsPenaltiesBeyondTheEffortLimit`.
