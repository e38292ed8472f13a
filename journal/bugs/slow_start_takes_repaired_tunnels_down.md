# slow_start_takes_repaired_tunnels_down
Status: open; no fix was tried yet
- **Found by:** the tester `flooding` (a model), on `fa54874`.
- **Trigger:** 1,500 tunnels on a-b-c-d, and b_c is cut. The bypass b-e-c is idle and has room. Each link has its own 10 Mbit/s and a declared delay of 50 ms. The network has 25 further, unused links.
- **Symptom:** 553 to 615 tunnels go down with `link_failure` and are signaled again. The last returns after 1.5 to 1.7 s. With 1,000 tunnels and 100 ms: 142 to 359 go down, up to 498 read `unconfirmed`, and it takes 2.1 to 2.4 s instead of 0.6 s (5 of 5). With only 200 tunnels, 2 Mbit/s and 100 ms: 121 go down, and none on `85f90f3` (1 run).
- **Cause:** slow start in SendWindow::handle_acknowledgment, src/core/adjacency/send_window.cc. A bypass is idle, so its window has closed to 2/n of the measured size, and needs several round trips to open. The repair timeouts (200 ms + R upstream, 300 ms + R at the head-end) have no allowance for that. The 2/n floor helps only networks of a few links.
- **Test:** `tests/known_issues/scripts/slow_start_takes_repaired_tunnels_down.py`, expected to fail.
