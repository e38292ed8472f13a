# reverted_move_swaps_ports
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a move was undone before its rollout, two routers had each other's ports.
- **Cause:** A router that returned to a host got the lowest free ports.
- **Fix:** It gets those at which it may still run.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
