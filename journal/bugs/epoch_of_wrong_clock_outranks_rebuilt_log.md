# epoch_of_wrong_clock_outranks_rebuilt_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router once started with its clock 9 h ahead, and the network was rebuilt. One earlier disk then erased every later write.
- **Cause:** A rebuilt log's first epoch is the clock, and only a log without a `network_id` had an origin that told it from its predecessor.
- **Fix:** Every new log has an origin, the time of its first start. A start stays not ready, and names the copy with the highest epoch, if as many copies
  have a later origin and a write. It also does if they have another origin and one is caught up, or they are three to one. `recover` keeps those.
  A wrong clock at a log's very first start is `first_start_under_wrong_clock_outranks_rebuilt_log`.
- **Test:** `RebuildTest` in tests/unit/core/request_log/copy_identity_test.cc.
