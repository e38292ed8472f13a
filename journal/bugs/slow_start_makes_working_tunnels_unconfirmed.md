# slow_start_makes_working_tunnels_unconfirmed
Status: open; no fix was tried yet
- **Found by:** the tester `links` (a model), on `d854ec0`.
- **Trigger:** a path of 4 links, each with 150 ms and 2 Mbit/s, carries 10 tunnels. A batch adds 580, whose evidence needs 93 kbit/s. There is no fault.
- **Symptom:** the 10 existing tunnels get up to 30 `down` events with the cause `unconfirmed`. No adjacency is lost, and no router raises `link_too_slow`.
- **Cause:** by reading, not confirmed: src/core/adjacency/send_window.cc:107-111 (`c32f6bd`) closes the idle window to about 512 bytes, and `get_free_age_bytes` (send_window.h) bounds the ages by that window. So while it opens, the ages take turns on each link (evidence_table.cc:134), and the waits add up. Probably the same cause as slow_start_times_out_batch_that_fits.
- **Test:** `tests/known_issues/scripts/slow_start_makes_working_tunnels_unconfirmed.py`, expected to fail.
