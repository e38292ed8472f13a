# partition_makes_valid_srlg_unknown
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** In a long partition, excluding an SRLG of the other side got 400.
- **Cause:** Only the records in the database counted, and those had aged out.
- **Fix:** A router keeps the groups of unreachable routers. If a link leads to a router whose record it has never had, an unknown name gets 503 that names this router. Cost: a misspelled name then gets 503 too.
- **Test:** `ExcludedGroups.IncludeThoseWhoseRecordsHaveAgedOut` and `ExcludedGroups.AreNotDeniedByARouterThatHasNeverSeenTheOtherPartition` in `tests/scenarios/admission/constraints_test.cc`.
