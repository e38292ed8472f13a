# steady_requests_turn_refusal_into_timeout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that could not fit got 503 while small tunnels were being added.
- **Cause:** Any later reservation voided an owner's report, so the reports of several owners were never valid together.
- **Fix:** A report confirms a shortage if its own figure is too small for the request.
- **Test:** `LateRecords.OfSteadyRequestsVoidNoConfirmedShortage` in `tests/scenarios/admission/stale_database_test.cc`.
