# large_batch_refuses_highest_priority
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** In a batch of 10,000 preempting changes, some that fitted got 409.
- **Cause:** At their deadline, the claims of the other entries hid the preemptible bandwidth.
- **Fix:** Before a refusal, the head-end asks the owners of the links that separate it from the tail-end, and searches again with their replies. While claims hold enough to matter, it asks again, up to the 503 after 5 s.
- **Test:** `StaleDatabase.ClaimOfAnotherRequestRefusesNoneThatFitsBesideIt` in `tests/scenarios/admission/stale_database_test.cc`.
