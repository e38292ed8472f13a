# restart_waits_for_disk
Status: fixed
- **Found by:** a tester, a model. One stall of a shared disk made three concurrent restarts on `pomona-60` time out, which hit 322 tunnels.
- **Symptom:** with 0.8 s for each `fdatasync`, `router restart` ended both adjacencies of a transit router, and its tunnel was down for 4 s.
- **Cause:** between the handover and `execve` the router is silent. It waited there for the running outage batch, the last batch, the heartbeat, and SQLite's checkpoint on close.
- **Fix:** the handover waits until the outage writer is idle, while the router still runs. The last batch is not synced, and the file closes without a checkpoint: the page cache outlasts `execve`.
  `synchronous = OFF` was rejected, since a power loss could then corrupt the file. `NORMAL` still syncs once if the batch is the first after a checkpoint, which follows every 256 pages.
  The new program also wrote the spare record of a refused reload before its first datagram, and now does so in the background. On a busy disk, one start had taken 760 ms instead of 10, and made a tunnel
  on links of 150 ms `unconfirmed`. That write was the only one in the interval, but no trace proves that it was the cause.
- **Test:** `test_a_slow_disk_interrupts_no_tunnel` in tests/lab/test_restart.py.
