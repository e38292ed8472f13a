# label_exhaustion_reads_as_insufficient_bandwidth
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router without free labels, or a preemption beyond 40,000 victims, gave `insufficient_bandwidth` without a link. Resizes could use up the labels that a restoration needed.
- **Cause:** A PathErr had no such cause, and the reason came from the database alone, which showed room.
- **Fix:** A PathErr names the limit, and the reason's message names it with the router or the link. Its code stays, because clients of 0.3.0 know no other. The last eighth of a router's labels is left to repairs and restorations. Cost: requests and moves have 458,752 labels.
- **Test:** `LastLabelsAreLeftToRestorations` and `RefusalNamesTheLimitOfVictims` in tests/unit/core/signaling/signaling_test.cc.
- **Also covers:** `victim_limit_reads_as_insufficient_bandwidth`.
