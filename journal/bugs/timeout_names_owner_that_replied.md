# timeout_names_owner_that_replied
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** The 503 of an unconfirmed refusal named a link whose owner had replied, and the checker knew no cause for any such 503.
- **Cause:** The message named the first link that was being queried.
- **Fix:** It names one whose query is unanswered. The checker accepts that 503 only if a link that the query could take was impaired, or if every route to the named router had a recent fault.
- **Test:** `TimeoutOfARefusal.NamesTheOwnerThatDoesNotReply` in `tests/scenarios/admission/stale_database_test.cc`.
