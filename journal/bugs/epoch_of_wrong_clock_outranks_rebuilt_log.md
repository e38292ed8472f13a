# epoch_of_wrong_clock_outranks_rebuilt_log
Status: fixed
- **Found by:** the tester `lifecycle`, a model.
- **Symptom:** A router once started with its clock 9 h ahead, and the network was rebuilt. One earlier disk then erased every later write.
- **Cause:** A rebuilt log's first epoch is the clock, and only a log without a `network_id` had an origin that told it from its predecessor.
- **Fix:** Every new log has an origin. A start stays not ready, and names the copy with the highest epoch, if more copies have another origin, or as
  many have one and later writes. `recover` keeps those. Two old disks that have no write at all, or one from the wrong clock, still win: their headers equal those
  of a rebuilt log beside two disks of its predecessor. A log that 0.2.0 rebuilt has no origin either.
- **Test:** `DiskFromAClockThatWasAheadOverwritesNoRebuiltLog` in tests/unit/core/request_log/copy_identity_test.cc.
