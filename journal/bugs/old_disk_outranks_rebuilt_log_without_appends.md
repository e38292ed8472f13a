# old_disk_outranks_rebuilt_log_without_appends
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one or two replicas, a rebuilt log without a write was overwritten by an old disk, and the tunnels from before the rebuild came up.
- **Cause:** A single copy without an append counted as that of an interrupted start.
- **Fix:** It counts as a log, so the start stops. An interrupted start leaves no second origin unless every disk that had the first was lost. Only the state of a
  recovery that has reached no replica is still exempt.
- **Test:** `RebuildModelTest` in tests/unit/core/request_log/copy_identity_test.cc, which now also has an empty rebuilt log: 600 of its 9,120 cases failed.
