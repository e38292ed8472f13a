# two_runs_abandon_three_copies_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two runs without a rollout abandoned three copies, and the router stayed not ready.
- **Cause:** A moved router was asked only at its new address, so its replicas were taken from a plan that never ran.
- **Fix:** `plan.json` keeps each router's unconfirmed earlier states in optional fields, and a change must be safe from all of them. See ../deployment-consent.md. Routers are asked at their earlier addresses too, and an optional replacement that is not rolled out is withdrawn if it is in the way.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
