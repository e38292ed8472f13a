# unready_leaf_router_turns_refusals_into_timeouts
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router without a copy of its log turned unrelated refusals into 503.
- **Cause:** Since the fix of transit_without_log_is_drained, a refusal waited for every router with unknown drains that it had asked.
- **Fix:** It waits only if the request would have a path without drains.
- **Test:** `LateRecords.TransitRouterWithoutItsLogIsNotReportedAsDrained` in `tests/scenarios/admission/stale_database_test.cc`.
