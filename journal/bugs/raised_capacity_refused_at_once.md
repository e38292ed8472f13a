# raised_capacity_refused_at_once
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Just after a reload had raised a capacity, a request got `exceeds_capacity`.
- **Cause:** A request that no empty path could hold was refused at once, from the database alone.
- **Fix:** Before a refusal, the head-end asks the owners of the links that separate it from the tail-end, and searches again with their replies. Each reply has a digest of the link, which must match the database. Cost: a refusal for `max_delay`, which no single owner can confirm, now takes 2 s.
- **Test:** `LateRecords.OfARaisedCapacityRefuseNothing` and `LateRecords.OfALoweredDelayRefuseNothing` in `tests/scenarios/admission/stale_database_test.cc`.
