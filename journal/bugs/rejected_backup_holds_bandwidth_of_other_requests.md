# rejected_backup_holds_bandwidth_of_other_requests
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A backup that later got 400 made another entry of its batch fail or preempt.
- **Cause:** The first fix of batch_accepts_refused_partner signaled the backup at once, and kept its LSP until the verdict on the primary.
- **Fix:** The tunnel is not signaled before its partner is saved. Cost: a chain of such entries in one batch takes one setup and one commit for each.
- **Test:** `UnsavedPartner.TunnelThatWaitsForItReservesNothing` in `tests/scenarios/steering/diverse_partner_test.cc`.
