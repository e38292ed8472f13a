# advertised_claim_refuses_request_that_fits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Of two preempting requests that both fitted, the second was refused.
- **Cause:** A record that counted the first one's claim outlasted the 0.5 s in which the second could preempt.
- **Fix:** Before a refusal, the head-end asks the owners of the links that separate it from the tail-end, and searches again with their replies. While claims hold enough to matter, it asks again, up to the 503 after 5 s.
- **Test:** `StaleDatabase.ClaimOfAnotherRequestRefusesNoneThatFitsBesideIt` in `tests/scenarios/admission/stale_database_test.cc`.
