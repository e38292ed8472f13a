# slow_start_times_out_batch_that_fits
Status: fixed
- **Found by:** a tester (a model), on `d854ec0`.
- **Symptom:** One idle link of 10 Mbit/s with 200 ms of delay. One batch adds 5,000 tunnels that fit. 1,964 to 2,791 of them get 503 `timeout` ("the setup has not finished"), including index 0 or 1 of the batch. Also seen with 3,000 tunnels (1 of 2 runs), and with 500 over 4 links of 150 ms and 2 Mbit/s (2 of 14).
- **Cause:** The window counted bytes in flight as queued, so a link of 200 ms used a tenth of its rate. Slow start then added several round trips to that.
- **Fix:** The window counts only bytes that may still be queued at a quarter of the measured rate. And no more links can share a bottleneck than the network has, so an unused window keeps 2/n of its measured size in a network of n links. In the simulator the batch takes 2.1 s, and 3 s beside 200 other links; with the second rule alone, 3.4 s and 5 s. A third of the rate lost adjacencies on shared bottlenecks of long links.
- **Test:** `LongSlowLinks.IdleLinkCarriesABatchInTime` in tests/scenarios/overload/link_shares_test.cc, and `SendWindowTest.SlowIdleLinkIsFoundWithoutPayloadAndRecovers`.
