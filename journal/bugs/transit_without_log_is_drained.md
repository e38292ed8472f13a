# transit_without_log_is_drained
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request through a router without any copy of its log got 409 `drained`, although no drain was set.
- **Cause:** Such a router advertises a drain, because it may have one.
- **Fix:** Its replies to the ledger query that precedes a refusal say that its drains are unknown. The request then gets 503 `not_ready` with the router's name.
- **Test:** `LateRecords.TransitRouterWithoutItsLogIsNotReportedAsDrained` in `tests/scenarios/admission/stale_database_test.cc`.
