# undrain_misses_resumed_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `undrain router` said "Undrained" while a neighbor, which had missed one query, kept the drain.
- **Cause:** The errors of the query for saved drains were discarded.
- **Fix:** Each neighbor whose drains were not read gets the command too, and is named if that fails. So `undrain router` exits with 1 while a neighbor is dead.
- **Test:** `test_undrain_names_a_silent_neighbor_that_may_have_the_drain` in tests/lab/test_incomplete_view.py.
