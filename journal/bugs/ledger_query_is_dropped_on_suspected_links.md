# ledger_query_is_dropped_on_suspected_links
Status: fixed
- **Found by:** `pomona sim explore`, seed 4089595.
- **Symptom:** While links failed in several SRLGs, a request that no path could hold got 503 instead of 409. The message named a neighbor on a working link as the owner that had not replied.
- **Cause:** A ledger query or reply avoids the SRLGs and routers that recent failures make suspect. If no other path remained it was dropped, and each further failure renewed the suspicion. The message named the first owner with an open query, even one of a few milliseconds ago, and not the owner that had been silent for 5 s.
- **Fix:** Without another path the message takes the suspected links, at the cost of a second search. The 503 names the owner with the oldest unanswered query. Either change alone makes the seed pass; with the first the request gets its 409. The checker is unchanged.
- **Test:** `TimeoutOfARefusal.DoesNotFollowFromFailuresInTheSrlgOfTheOnlyPathToTheOwner` and `TimeoutOfARefusal.DoesNotNameAnOwnerWhoseReplyIsInTransit` in `tests/scenarios/admission/stale_database_test.cc`, and `Exploration.RefusalIsConfirmedOverSuspectedLinks`. It was not reproduced on real processes.
