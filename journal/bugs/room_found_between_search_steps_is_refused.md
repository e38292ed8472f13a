# room_found_between_search_steps_is_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that fitted got 409 without blocking links.
- **Cause:** The owners were asked about the obstacles one step after the failed search. If the database had gained a path in between, there were no obstacles, which counted as confirmed.
- **Fix:** If the database has improved since the selection began, all its steps run once more together with the confirmation. Previews and moves that would take a tunnel down do the same. Cost: one more failed selection for such a refusal.
- **Test:** `SetupTest.RefusalRechecksADatabaseThatHasImprovedSinceTheSearch`.
- **Script:** It repeats its race for 130 s by design. At `9c0b7c71` it passed in 142 s, with no 409 in 65 rounds of 750 requests.
