# first_start_on_saturated_core_is_late
Status: open
- **Found by:** a developer, a model, in 3 of 20,000 seeds of `sim explore`.
- **Symptom:** With about 75 routers on one core, some are not ready 2 s after their first start.
- **Cause:** In seed 1114953 they wait for the topology records, as the fix of `pending_single_replica_change_loses_write` requires. The longer batching of late routers may add to that. The other two seeds were not traced.
- **Fix:** None was tried yet.
- **Test:** `tests/known_issues/scripts/first_start_on_saturated_core_is_late.py`, expected to fail.
