# limit_update_uses_moved_route
Status: fixed
- **Found by:** the container assertions of the ASan build.
- **Symptom:** A repair over a long bypass aborted that build. Other builds gave the hops after the merge point wrong age limits.
- **Cause:** The merge point computed its LimitUpdate after it had moved its old route away, and before it had set the new one.
- **Fix:** It sets the route first.
- **Test:** `RepairEvidence.StaysFreshAfterALongBypass` in tests/scenarios/restoration/repair_evidence_test.cc, in the ASan build.
