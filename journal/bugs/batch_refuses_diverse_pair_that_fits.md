# batch_refuses_diverse_pair_that_fits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A batch with a primary and its backup was refused if the backup's shortest path blocked the primary.
- **Cause:** The first fix of batch_accepts_refused_partner signaled the backup at once, and kept its LSP until the verdict on the primary.
- **Fix:** The tunnel is not signaled before its partner is saved. Cost: a chain of such entries in one batch takes one setup and one commit for each.
- **Test:** `UnsavedPartner.GetsItsPathBeforeTheTunnelThatNamesIt` in `tests/scenarios/steering/diverse_partner_test.cc`.
