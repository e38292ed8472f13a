# unrelated_link_loss_dates_crash
Status: fixed
- **Found by:** a tester (a model), on real processes. No release has this cause.
- **Symptom:** A head-end lost one link, and crashed 2.5 s later together with its other neighbor. Those seconds counted as down.
- **Cause:** The latest reported loss of any own link was taken for the time at which the router had stopped.
- **Fix:** That holds only if a reachable neighbor reports the loss of each link. Otherwise the time until the next heartbeat was due is unknown. Cost: up to 5 s of a crash are unknown instead of down if a neighbor is dead.
- **Test:** `OutageStoreTest.LossOfOnlySomeLinksDoesNotDateACrash` and `OutageRecords.SessionKnowsThatANeighborWhichCrashedTooReportsNoLoss`.
