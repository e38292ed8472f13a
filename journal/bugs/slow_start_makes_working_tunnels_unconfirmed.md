# slow_start_makes_working_tunnels_unconfirmed
Status: fixed
- **Found by:** a tester (a model), on `d854ec0`.
- **Symptom:** A path of 4 links, each with 150 ms and 2 Mbit/s, carries 10 tunnels. A batch adds 580, whose evidence needs 93 kbit/s. There is no fault. The 10 existing tunnels get up to 30 `down` events with the cause `unconfirmed`. No adjacency is lost, and no router raises `link_too_slow`.
- **Cause:** After a keepalive that lacked room for even one age, the link listed no ages for up to 750 ms, whatever their limits. A long path has no such time to spare. Closed windows made these partial lists common.
- **Fix:** The next part of a list is due once any age reaches its limit. Ages that are already on their way over a long link also no longer fill its window: see slow_start_times_out_batch_that_fits.
- **Test:** `EvidenceTableTest.PartialListContinuesOnceAnAgeReachesItsLimit`, and `LongSlowLinks.BatchLeavesOtherTunnelsConfirmed` in tests/scenarios/overload/link_shares_test.cc.
