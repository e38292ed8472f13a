# refused_resizes_keep_constraint_violated
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While a client repeated a refused resize, its tunnel stayed on an excluded SRLG or a drained link.
- **Cause:** No move started while a request was pending, and the next request cancelled a running move.
- **Fix:** A tunnel moves while its request has no LSP, and leaves a path that breaks a constraint in any case. A request waits for a running move, and a decrease then keeps the new path. Cost: such a request takes one round trip longer.
- **Test:** `PendingRequest.KeepsNoConstraintViolated*` and `PendingRequest.DelaysNoDrain` and `PendingRequest.SeriesOfDecreasesNeitherCancelsNorUndoesADrainMove` in `tests/scenarios/steering/pending_request_test.cc`.
