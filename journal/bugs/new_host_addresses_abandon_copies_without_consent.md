# new_host_addresses_abandon_copies_without_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** New addresses for four hosts abandoned all copies of a log, without consent.
- **Cause:** A router counted as keeping its disk if its host's name stayed.
- **Fix:** A disk belongs to an address. Readdressing three hosts whose disks stay now needs `--accept-data-loss` too.
- **Test:** `test_other_addresses_under_the_same_host_names_need_consent` in tests/lab/test_regeneration.py, and `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
