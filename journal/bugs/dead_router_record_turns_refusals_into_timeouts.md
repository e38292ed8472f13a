# dead_router_record_turns_refusals_into_timeouts
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While a router had been dead for 10 to 20 minutes, a restarted head-end answered 503 instead of 409 if a link to that router was among its obstacles.
- **Cause:** The digest in a ledger reply covered the drain and the SRLGs that the far end advertises. Routers do not agree on the records of unreachable routers, so it never matched.
- **Fix:** All links that are down have the same digest.
- **Test:** `LateRecords.OfADeadRouterDelayNoRefusal` in `tests/scenarios/admission/stale_database_test.cc`.
