# three_runs_start_router_empty_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After three runs and one rollout, a router started empty and ready.
- **Cause:** Each run counted its losses against the previous plan, which never ran.
- **Fix:** `plan.json` keeps each router's unconfirmed earlier states in optional fields, and a change must be safe from all of them. See ../deployment-consent.md.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
