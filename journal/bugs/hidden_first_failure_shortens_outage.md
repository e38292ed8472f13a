# hidden_first_failure_shortens_outage
Status: open
- **Found by:** the [promise check](../promise-check.md#the-check-of-030), a model, in 1 of 21,654 downtimes of one run.
- **Trigger:** A link of the path fails, and a second failure on the path kills or cuts off both ends of that link before their report has left. In the run, the tail-end was killed, and the router before it 53 ms later.
- **Symptom:** The stored outage starts at the second failure. It is too short by the time between the two: milliseconds after a loss of signal, and up to a hold time after a silent failure.
- **Cause:** `OutageRecorder::locate_failure` takes the earliest loss that a topology record lists, and uses the path's evidence only if none lists any.
- **Not fixed:** It could use the evidence whenever both ends of a link of the path are unreachable. That is the usual case at a site's loss, whose outages of under 100 ms would then start up to 1.9 s early.
- **Test:** `OutageRecords.StillStartAtASecondFailureThatHidesTheFirst` in tests/scenarios/restoration/outage_records_test.cc, which asserts the symptom.
