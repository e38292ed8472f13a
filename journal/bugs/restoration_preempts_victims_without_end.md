# restoration_preempts_victims_without_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restoration with distant victims on 12 links never succeeded, and preempted them every 4 s.
- **Cause:** A Resv waits for the victims of one link after the other, but the timeout of one such wait applied to the whole path.
- **Fix:** The timeout counts once for each link that lacks free bandwidth, and after a timeout for each link of the path. One wait is a round trip of at most 1.5 s, so a working setup no longer times out twice.
- **Test:** `Outages.RestorationWaitsForTheVictimsOfEachLinkInTurn` in `tests/scenarios/restoration/outage_test.cc`.
