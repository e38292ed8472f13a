# outage_records_miss_downtime_under_faults
Status: fixed
- **Found by:** the [promise check](../promise-check.md), a model.
- **Symptom:** With 200 faults on 600 routers and 16 cores, outages did not cover 1,796 and 1,036 downtimes.
- **Cause:** Several. Six were traced at the time, among them to [hidden_first_failure_shortens_outage](hidden_first_failure_shortens_outage.md). [record-comparison.md](../record-comparison.md) has the runs that found the others.
- **Fix:** One for each row of the table below.
- **Limits:** The check was repeated at the same density, but with 152 routers. Three of 104,000 downtimes still lacked up to 146 ms, before a second failure of their paths. Nothing bounds that by 0.2 s if the first failure's report misses its outage. [Wrong](clock_offset_lengthens_outage.md) [clocks](quick_reboot_with_wrong_clock_moves_records.md) still falsify outages.
- **Cost:** One more pass when a stored outage ends. A repair compares its two routes once.

| Error | Cause | Test, in `OutageRecords` unless it names another suite |
| --- | --- | --- |
| A whole outage was missing | An awaited repair had continued it, and was then withdrawn, which deleted the joint row | `OutageStoreTest.WithdrawnOutageLeavesThePreviousOneThatItHadContinued` |
| An outage started late, and named the wrong link | Any loss on the route dated a repair, also one of a link that the repair had kept | `LaterLossOfALinkThatTheRepairHasKeptDoesNotDateIt` |
| A first failure counted as up | Both ends of its link had crashed, and were reachable again without their reports | `TimeOfAFailureBetweenTwoRoutersThatHaveCrashedSinceIsUnknown` |
| Up to 4.4 s before a crash counted as down | Only the start of an outage caused a pass, and not its end | `test_the_end_of_an_outage_is_stored_before_the_next_heartbeat` in tests/lab/test_records.py |
| Up to 1.9 s before a failure counted as down, if a crash followed | The unknown time was split off only once the outage had settled | `FirstUpdateAlreadyKeepsUnknownTimeOutOfTheOutage` |
| A short cut named no link under a wrong clock | The links that are down were read only after the repair | `ShortCutThatOnlyWrongClocksReportNamesItsLink` |
| A false outage under a clock that is behind | An old report seemed recent | `OldReportDoesNotDateAFailureUnderAClockThatIsBehind` |
