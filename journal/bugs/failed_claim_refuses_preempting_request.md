# failed_claim_refuses_preempting_request
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request of priority 1 was refused on a link that only priority 7 held.
- **Cause:** A record counted the claim of a setup that then failed, and even the owner of the link read the preemptible bandwidth from it.
- **Fix:** Before a refusal, the head-end asks the owners of the links that separate it from the tail-end, and searches again with their replies. While claims hold enough to matter, it asks again, up to the 503 after 5 s. It reads its own links from their ledgers.
- **Test:** `StaleDatabase.ClaimOfAnotherRequestRefusesNoneThatFitsBesideIt` in `tests/scenarios/admission/stale_database_test.cc`.
