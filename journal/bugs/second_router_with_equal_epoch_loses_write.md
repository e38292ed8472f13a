# second_router_with_equal_epoch_loses_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two routers of one name became ready in the same epoch, and one erased the other's acknowledged drain.
- **Cause:** An owner counted any promise of its epoch, also one that a replica had given to the other router.
- **Fix:** It chooses a higher epoch if a replica has promised that epoch without a request on this connection.
- **Test:** `TwoProcessesNeverShareAnEpoch` in tests/unit/core/request_log/request_log_test.cc.
