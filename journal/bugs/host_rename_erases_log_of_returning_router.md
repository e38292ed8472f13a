# host_rename_erases_log_of_returning_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A removed router that still ran got a new generation, and lost its log, if the run that brought it back also renamed its host.
- **Cause:** It was asked at an address that was derived from the new plan, or not at all.
- **Fix:** Its placement keeps the addresses at which it may run, and it is asked there. An answer of 401 counts as running too.
- **Test:** `test_reinstated_router_keeps_its_generation_and_its_edits` in tests/lab/test_regeneration.py, and `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
