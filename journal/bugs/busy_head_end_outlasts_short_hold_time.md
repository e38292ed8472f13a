# busy_head_end_outlasts_short_hold_time
Status: open; one cause is fixed in late_tick_shortens_leases, and the fix of a second one was not adopted
- **Found by:** a developer (a model), from a tester's lead.
- **Trigger:** Timers of 20 and 60 ms. A head-end with 7,000 tunnels gets a batch of 12,000 more, and then a link further along their path is cut.
- **Symptom:** Its neighbor's lease expires, in 6 of 6 runs with five routers on four cores of a busy machine: in 5 during the batch, and in 5 after the cut. `85f90f3`: 1 of 6. The default timers lost none (1 run).
- **Causes:**
  1. During the batch, the head-end sends nothing for 40 to 70 ms, while it is on a core. A profile shows no single step: it handles the Resvs that it has read, saves their requests, and starts further setups. Why `85f90f3` is better was not found.
  2. A wake-up reads at most 64 KiB of a socket, and a router that has run late sleeps until its next tick. A keepalive has 76 KB of ages here, so a backlog never drains, and leases are read two or three ticks late.
- **Tried:** [Not batching after a read that fills the buffer](../../experiments/read-backlog.patch) ends cause 2: none of 6 runs lost the adjacency after the cut, and 4 during the batch. But [600 overloaded routers](overload_collapses_network.md#under-steal-time-and-on-3-cores) did worse with it, in the few runs that were made.
- **Test:** `tests/known_issues/scripts/busy_head_end_outlasts_short_hold_time.py`, expected to fail.
