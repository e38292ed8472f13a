# hidden_first_failure_shortens_outage
Status: fixed
- **Found by:** the [promise check](../promise-check.md#the-check-of-030), a model, in 1 of 21,654 downtimes of one run.
- **Also covers:** `repair_without_named_link_shortens_outage`, where the first link's ends are cut off.
- **Symptom:** If a second failure cut off both ends of the first failed link before their report had left, the outage started at the second, and the time between counted as up.
- **Cause:** The recorder took the earliest loss that a topology record listed.
- **Fix:** If both ends of a link of the path are unreachable, the time from the path's evidence to the outage's start is unknown. Starting the outage there instead would bill up to 1.9 s for a site's loss that was repaired in 100 ms.
- **Test:** `OutageRecords.TimeOfAFailureThatASecondOneHidesIsUnknown` in tests/scenarios/restoration/outage_records_test.cc.
- **Cost:** Up to 1.9 s of unknown time for each tunnel that loses two adjacent routers.
