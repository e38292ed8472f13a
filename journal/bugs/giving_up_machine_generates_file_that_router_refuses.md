# giving_up_machine_generates_file_that_router_refuses
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a machine was given up, a router refused its generated file at every reload.
- **Cause:** The file moved one replica and replaced another. A router does not remove a connected replica while another is disconnected.
- **Fix:** While a replica moves, only a moved one is replaced. A change that needs both is refused by `config generate`, unless the removed replica's machine goes too.
- **Test:** `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
