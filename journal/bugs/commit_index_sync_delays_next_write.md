# commit_index_sync_delays_next_write
Status: open; no fix was tried yet
- **Found by:** the tester `replicas` (a model), on `c8c9d28`.
- **Trigger:** each sync of the owner's disk takes 100 ms, and one client writes in sequence.
- **Symptom:** a median of 204 to 209 ms a write. 85f90f3: 105 to 109 ms. Not measured on a fast disk.
- **Cause:** src/core/request_log/log_owner.cc run_timers() calls write_commit_index() at once after each commit, and the next append queues behind that sync. A short delay would let the next append carry the index.
- **Test:** `tests/known_issues/scripts/commit_index_sync_delays_next_write.py`, expected to fail.
