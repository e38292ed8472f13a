# two_runs_generate_file_that_router_refuses
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After one run that retired a replica and one that moved another, routers refused their files.
- **Cause:** The retired router was not asked, so it counted as disconnected.
- **Fix:** A removed router is asked while it may still be a replica.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
