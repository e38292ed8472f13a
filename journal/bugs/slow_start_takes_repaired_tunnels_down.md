# slow_start_takes_repaired_tunnels_down
Status: fixed
- **Found by:** a tester (a model), on `fa54874`.
- **Trigger:** 1,500 tunnels on a-b-c-d, and b_c is cut. The bypass b-e-c is idle and has room. Each link has its own 10 Mbit/s and a declared delay of 50 ms. The network has 25 further, unused links.
- **Symptom:** 553 to 615 tunnels go down with `link_failure` and are signaled again. The last returns after 1.5 to 1.7 s. With 1,000 tunnels and 100 ms: 142 to 359 go down, up to 498 read `unconfirmed`, and it takes 2.1 to 2.4 s instead of 0.6 s (5 of 5). With only 200 tunnels, 2 Mbit/s and 100 ms: 121 go down, and none on `85f90f3` (1 run).
- **Cause:** slow start in SendWindow::handle_acknowledgment, src/core/adjacency/send_window.cc. A bypass is idle, so its window has closed to 2/n of the measured size, and needs several round trips to open. The repair timeouts (200 ms + R upstream, 300 ms + R at the head-end) have no allowance for that. The 2/n floor helps only networks of a few links.
- **Fix:** The upstream router already waited while repairs kept arriving, but the head-end did not. Its deadline is only for a lost PathErr, so it now waits up to 1.9 s more while the tunnel is confirmed or other repairs arrive. A tunnel that is still confirmed then, and whose links the database has again, stays up: seed 910040 showed that an outdated record used to take it down. The trigger's 1,500 tunnels are repaired within 0.8 s, without a `down` event.
- **Cost:** If a second fault loses the PathErr, the tunnel goes down when its evidence expires, not after 300 ms + R. Slow start itself remains, since shared bottlenecks need it. With 100 ms on each of the five links, the evidence of 627 of 1,000 simulated tunnels expires before their repair arrives. They read `unconfirmed` until then, as P3 demands, and are not signaled again.
- **Test:** `IdleBypass.*` in tests/scenarios/overload/link_shares_test.cc. `Repair.HeadEndNamesTheFailedLinkIfThePathErrIsLost` and `Exploration.OutdatedRecordTakesNoConfirmedTunnelDown` guard the longer wait.
