# reinstated_router_abandons_copies_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The run that brought a removed router back could move all of its copies without consent.
- **Cause:** Only the routers of the previous plan were checked.
- **Fix:** A removed router keeps its earlier states, and is checked against them when it returns.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
