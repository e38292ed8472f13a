# second_run_reuses_ports_of_running_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A new router got the ports of one whose retirement was not rolled out.
- **Cause:** Only the ports of the last plan counted as used.
- **Fix:** So do all at which a router may still run. A retired router's ports are not reused.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
