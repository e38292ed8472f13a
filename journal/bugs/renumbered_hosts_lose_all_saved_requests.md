# renumbered_hosts_lose_all_saved_requests
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the hosts file was renumbered, every router started empty on another machine, without consent.
- **Cause:** A router counted as keeping its disk if its host's name stayed.
- **Fix:** A disk belongs to an address. The change needs consent, and the message says how to rename hosts.
- **Test:** `test_other_addresses_under_the_same_host_names_need_consent` in tests/lab/test_regeneration.py, and `PlanChangeProperty.NoSequenceOfRunsLosesAWriteWithoutConsent` in tests/unit/formats/deployment/plan_change_property_test.cc.
