# recovered_router_overwrites_its_successor
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router was recovered without any replica, and hung. When it resumed, it overwrote the writes of a second router of its name.
- **Cause:** No epoch of the successor exceeded that of the recovery, which no replica had promised.
- **Fix:** Until a majority has promised, a copy with a later epoch and an index above the time of the recovery supersedes the router, unless it is over an hour ahead of the clock. Cost: so does an
  abandoned copy from a clock that was slightly ahead; a restart then adopts it.
- **Test:** `IsSupersededByWritesThatFollowIt` in tests/unit/core/request_log/recovery_test.cc.
