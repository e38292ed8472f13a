# refusal_states_impossible_least_delay
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A refusal stated a least delay that the explicit hops or `max_hops` of the request ruled out.
- **Cause:** The value came from a search that knew only the constraints on single links.
- **Fix:** The path search itself minimizes the delay or the hops, under all other constraints.
- **Test:** `ConstrainedPaths.LeastPossibleValueOfABoundMeetsTheOtherConstraints` in `tests/scenarios/admission/constraints_test.cc`.
