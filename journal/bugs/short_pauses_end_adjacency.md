# short_pauses_end_adjacency
Status: fixed
- **Found by:** a model that repeated the script of [late_transit_routers_tear_down_working_lsps](late_transit_routers_tear_down_working_lsps.md).
- **Symptom:** 49 routers of a chain on three cores run for 30 ms in every 200 ms (SIGSTOP and SIGCONT), for 40 s. One or two adjacencies ended in 4 of 6 runs, and none in 6 runs of 0.3.0.
- **Cause:** The [liveness thread](../liveness-thread.md) slept in `ppoll` with a timeout. After a stop, Linux restarts that call with the time that remained when the stop began. So an interval of 200 ms took 1.3 s, while the loop sent only every third keepalive.
  A dump at each loss showed it: the loop's frames arrived, and the thread's datagrams had not for 1.0 to 1.2 s. The first guess, that leases between punctual threads lack a grace, was wrong. Neither thread counted as punctual.
- **Fix:** The thread waits for a timer with an absolute time. That also counts a suspension of the machine.
- **Elsewhere:** The loop's `epoll_pwait2` returns after a stop. Its substitute before Linux 5.11 is `ppoll`, as in 0.3.0, which now delays no keepalive of a relayed link.
- **Cost:** One `timerfd_settime` for each pass.
- **Test:** `test_thread_keeps_its_ticks_while_its_process_is_mostly_stopped` in tests/lab/test_keepalives.py.
