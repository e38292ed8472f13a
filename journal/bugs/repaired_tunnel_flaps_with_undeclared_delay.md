# repaired_tunnel_flaps_with_undeclared_delay
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a repair, a working tunnel with 200 ms of undeclared delay went down and up several times a second.
- **Cause:** A setup computed its age limits from measured round trips, a repair from declared delays.
- **Fix:** A repair adds the undeclared round trip that the old limit implies. If the limits that reach the head-end still exceed the target, it assigns them again with the new message LimitUpdate, and each hop subtracts its measured round trip.
- **Test:** `RepairEvidence.StaysFreshWithUndeclaredDelayBeforeTheBypass` and `RepairEvidence.RecoversFromUndeclaredDelayOnTheBypass` in `tests/scenarios/restoration/repair_evidence_test.cc`.
