# status_shows_uncommitted_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that restarted without its quorum listed a drain that had got 503 and was only on its own disk.
- **Cause:** The status copied the drains of the state that catch-up had found so far.
- **Fix:** It lists only those up to the stored commit index (see `no_preemption_without_quorum`).
- **Test:** `StatusShowsOnlyCommittedDrains` in tests/scenarios/faults/lost_quorum_test.cc.
