# paused_router_is_several_failures
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** `outages --by-failure` showed a paused head-end as several failures, which blamed conduits that had not failed.
- **Cause:** An outage named a router only while that was unreachable. So no head-end named itself, or a router that had returned before its pass, and outages on different links did not join.
- **Fix:** A reachable router is named too, if it has lost every working link at that time.
- **Test:** `OutageRecords.PausedHeadEndNamesItself` and `OutageRecords.RouterThatHasReturnedBeforeTheFirstPassIsNamed`.
