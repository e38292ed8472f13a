# path_hints_block_writes_after_cut
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a cut, writes got 503 while slow replica sessions carried the new paths of 2,000 tunnels.
- **Cause:** All hints were appended at once, and the log is ordered.
- **Fix:** One batch of 64 to 4,096 hints is in flight at a time, sized to delay a commit by about 100 ms. Cost: hints take more commits.
- **Test:** `RequestLogTest.HintsLeaveTheLogToWritesWhileABatchIsUncommitted`.
