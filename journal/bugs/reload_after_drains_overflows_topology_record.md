# reload_after_drains_overflows_topology_record
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload that added groups aborted a router with 400 saved drains, and so did a start with that file.
- **Cause:** As in srlg_drains_overflow_topology_record: nothing counted the drains against the size of the record.
- **Fix:** A reload that takes the space of a saved drain gets 409 `limit_exceeded`. A start with such a file truncates the advertised drains and raises `record_truncated`.
- **Test:** `RecordLimit.ReloadThatDisplacesDrainsIsRefused` and `RouterStartsWithMoreDrainsThanItsRecordHolds` in tests/scenarios/overload/configuration_limits_test.cc.
