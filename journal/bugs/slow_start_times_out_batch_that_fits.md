# slow_start_times_out_batch_that_fits
Status: open; no fix was tried yet
- **Found by:** the tester `links` (a model), on `d854ec0`.
- **Trigger:** one idle link of 10 Mbit/s with 200 ms of delay. One batch adds 5,000 tunnels that fit.
- **Symptom:** 1,964 to 2,791 of them get 503 `timeout` ("the setup has not finished"), including index 0 or 1 of the batch. Also seen with 3,000 tunnels (1 of 2 runs), and with 500 over 4 links of 150 ms and 2 Mbit/s (2 of 14).
- **Cause:** by reading, src/core/adjacency/send_window.cc:107-111 (`c32f6bd`). An unused window of a link below 32 Mbit/s closes to 2 ms of its rate (2,500 bytes here), whatever its round trip, and then at most doubles in a round trip. The Paths and then the Resvs each pay that slow start, at 400 ms a step. The changelog names 7 more round trips, but no failed requests. Restoration pays too: 2,000 tunnels over 2 links of 100 ms and 10 Mbit/s were all up after 2.5 s, against 1.0 s (one run, sampled every 0.5 s).
- **Test:** `tests/known_issues/scripts/slow_start_times_out_batch_that_fits.py`, expected to fail.
