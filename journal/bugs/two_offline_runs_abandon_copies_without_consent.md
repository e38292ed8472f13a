# two_offline_runs_abandon_copies_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two runs while no router answered abandoned all four copies.
- **Cause:** A network without any answer was taken to run the last plan.
- **Fix:** `plan.json` keeps each router's unconfirmed earlier states in optional fields, and a change must be safe from all of them. See ../deployment-consent.md. An operator who never reaches the routers, not even with the gate, needs consent once the changes add up to three copies.
- **Test:** `test_runs_count_together_while_no_router_answers` in tests/lab/test_regeneration.py, and `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
