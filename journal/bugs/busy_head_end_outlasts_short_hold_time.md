# busy_head_end_outlasts_short_hold_time
Status: fixed
- **Found by:** a developer (a model), from a tester's lead.
- **Trigger:** Timers of 20 and 60 ms. A head-end with 7,000 tunnels gets a batch of 12,000 more, and then a link further along their path is cut.
- **Symptom:** Its neighbor's lease expired in every run.
- **Causes,** from a log of each slice's duration:
  1. A Resv of 54 bytes costs a head-end about 14 µs, and a slice handles all that it has read. The send window admitted 256 KiB of signaling, or 60 ms of work, ahead of a lease, whatever the hold time. Slices took 17 to 20 ms before the first loss, and up to 95 ms after it.
  2. Such slices made the router late, so it batched its inputs until its next tick. With a batch of 20 ms at each end and a tick of 20 ms, a lease of 60 ms has no slack. Batching also merged the Paths of many slices, whose Resvs then returned together.
  3. late_tick_shortens_leases, which is fixed.
- **Fix:** With a `hold_time` below the default, the signaling in flight is limited in proportion, and a batch waits at most a third of the slack. The default timers are unaffected. Runs that lost an adjacency, with five routers on three cores of a busy machine:

  | Version | Links without delay | Links of 8 ms, one batch of 19,000 |
  | --- | --- | --- |
  | `85f90f3` | 3 of 3 | 2 of 2 |
  | `310b2db` | 3 of 3 | 2 of 2 |
  | Only shorter batches | 3 of 4 | |
  | Only the limit on signaling | 5 of 8 | |
  | Both, regardless of the round trip | 0 of 18 | 0 of 2, but 600 to 800 tunnels read down during their repair |
  | With more signaling on a longer link | 0 of 4 | 3 of 8 |
  | And shorter batches on it (adopted) | 0 of 6 | 1 of 8 |

- **Cost:** With these timers, 3,000 repairs over links of 8 ms take 0.18 s instead of 0.13 s, and 19,000 take 1.0 s instead of 0.6 s.
- **Later:** [A separate timer for silence](../link-timers.md) replaced the limit on signaling and its cost. It counts from a frame's arrival, and grows with the payload in flight and with either end's lag. The script then passed 8 of 8 runs on two cores.
- **Last cause:** The slack is 40 ms, which the first long slice or wait for a core could exceed before its router had announced anything. [Stall notices](../link-timers.md#stall-notices) cover that.
- **Also tried:** [Not batching after a read that fills the buffer](../../experiments/read-backlog.patch) did not end the losses during the batch, and [600 overloaded routers](overload_collapses_network.md#under-steal-time-and-on-3-cores) did worse with it.
- **Tests:** `Keepalives.LateRouterAnnouncesLongerTimersUntilItIsOnTimeAgain`, and `test_adjacency_outlasts_a_stall_of_the_event_loop_but_not_a_hang`, which fails without the notices. The script with links of 8 ms passed three runs on one core with them and three without, so it was removed.
