# overload_collapses_network
Status: open in part. The [liveness thread](../liveness-thread.md) ends the false `unconfirmed` with 150 routers on a core. Answers can still be late there, and restorations slow. The runs with 600 routers and more were not repeated, so these remain unconfirmed: machine_loss_breaks_promises, long_paths_collapse_during_initial_load, large_networks_violate_without_machine_loss, fault_check_overloads_16_cores, unfitting_protected_tunnels_overload_network, tunnel_up_after_deadline_in_double_site_failure, missed_switchovers_under_overload and long_repair_reads_unconfirmed. The text below describes earlier runs.
- **Found by:** a tester, a model.
- **Symptom:** Of three runs of `pomona-600` on 4 cores, two lost adjacencies without a fault and ended with different databases. It begins in the initial load, with working tunnels that read `unconfirmed`.
- **Cause:** Five things fed the overload.
  1. The kernel time slice of 250 µs was shorter than a slice with its frames. Routers were preempted within a slice, where the lag does not see the wait: those waits had a median of 10.5 ms, against 1.8 ms at a wake-up. A long slice waited once for each 250 µs, and outlasted the leases.
  2. The longest batching delay, 100 ms, still added a wake-up and a frame on each link to every tick. It took seconds to build up, and routers with remaining work never left the run queue.
  3. Each link woke its router for its own early keepalives, and did so more often as the lag grew. On 3 cores a network without requests ran 10,000 slices a second for 3,000 ticks.
  4. Planning resumed in every gap of the load, so each cut met a saturated machine.
  5. A lease grew by one hold time at most. Beyond that, each lost adjacency flooded records to 600 routers, which lost more.
- **Fix:** A time slice of 2 ms, with a sleep of 20 µs in place of `sched_yield`. The lag rises within 250 ms, the batching reaches a whole keepalive interval, and remaining records wait too. Early keepalives share wake-ups, with limits lower by up to 300 ms. Planning waits out gaps of up to 10 s. Leases grow while ticks slip. The client also took 503 `overloaded` for silence, which the checker reported; it now has its own error code.
  Cost, under overload only: a hop or an API call waits up to 200 ms, the median restoration on 4 cores takes 1.2 to 1.9 s and has no plan, and a silent cut is restored up to 3 s later. On 8 cores the median restoration rose from 0.3 s to 0.7 to 1.1 s, in one run each. 32 cores were not measured. P3's 2 s are unchanged.
- **Test:** `WavesOfRequestsBesideHeavyKeepalivesLeaveEveryTunnelConfirmed` and `RoutersThatSlowDownToOneRunInTwoSecondsKeepTheirAdjacency` in `tests/scenarios/overload/overload_test.cc`. The simulator never preempts, so no test covers cause 1. `tests/known_issues/scripts/overload_collapses_network.py` shows the open bug.

## After a machine's loss

This form is open too.

- **Found by:** running 6,000 routers on 40 machines, at 19 routers a core.
- **Trigger:** A machine with 150 neighboring routers loses power during a burst. On one machine: `pomona-600` on 16 cores, whose 80 most central routers pause 200 ms into the burst, die 1.5 s later, and start 9 s after the pause.
- **Symptom:** 13 to 17% of the restorable bandwidth is back after 2 s. For about 30 s, working tunnels read `unconfirmed` tens of thousands of times, down events miss P3's 2 s, answers take over 7 s, and the databases miss P4's 10 s.
- **Cause:** Repairs circle the lost region, and their long paths need early keepalives, which together saturate the machines beside it. [growth.md](../growth.md#the-hard-case-a-hole-in-the-map) has the profile and the attempts. [Four further causes](../region-loss.md) are removed or reduced, and `ac199180` had 61,374 violations instead of 109,127.
- **Test:** `tests/scenarios/restoration/region_loss_test.cc` covers those four. The remainder has none, since its smallest reproduction takes the simulator over two minutes.

## Protected tunnels that do not fit

This form is open too. The [stress test](../stress-test.md) found it: on 16 cores, a load of 40,000 protected tunnels of which a third are refused takes 102 s, with timeouts and needless switchovers.
It has no test of its own.

## Attempts

`pomona-600` and its driver on 4 cores, while builds and tests kept other cores busy. Most runs had a second such lab beside them. The routers' CPU time for one run varied
from 355 to 457 s, so only large differences count. Each figure is one run; "over" marks one that was stopped before its report. Rows add up, unless they begin with "instead".

| Change | Violations | Adjacencies lost without a fault |
| --- | --- | --- |
| None | Over 28,696; over 2,066 | 4; at least 1 |
| The lag rises in 500 ms, remaining work and planning wait, checks of overdue evidence back off | 3,222 | 0 |
| A time slice of 1.5 ms | 222 | 0 |
| 3 ms, and a sleep for the yield; the same with age limits lower by 300 ms | 16; 13 | 0; 0 |
| Instead, only a time slice of 2 ms and the sleep | Over 41, and the initial load took 70 s, against 35 | Not counted |
| All of the above with 2 ms | 342 | 0 |
| Batching up to 200 ms, and a rise in 250 ms | 0 | 0 |
| No back-off, which would compound along a path. Four variants | 929; 19; 0; **a collapse** | 0; 0; 0; hundreds |
| Leases grow while ticks slip | Over 2,650 | None in a sample of 40 routers |
| Instead, the same on 3 cores | Over 65,513; all tunnels were up again 35 s after the burst | Some, in the burst |
| Early keepalives in steps of 100 ms | Over 6,176; 3,686; over 3,430 | 0 in the run with a report |
| **In steps of 50 ms** | Over 6,048, with up to 9% of steal time; none until the burst; 12 | 0 in the run with a report |
| Instead, without steps, beside the first and third of those | Over 5,532; over 2 | 8, when one router stalled for 2 s; not counted |

Up to the eighth row, most runs also let a sample of the lag count up to 4 times the one before it. That showed no clear gain, and was dropped.

On a quiet machine, `137f6f0` then had 0, 0 and 2 violations, lost no adjacency, and settled in 2.4 to 3.4 s. The two runs of `6cdbaa5` between them had none. The 2 were a request that timed out, and a flag of P3.

That commit paused all remaining work, which [made moves fail](late_head_end_takes_movable_tunnels_down.md). With no pause, three runs beside builds and tests had 6,739, 1,778 and 21,964 violations and lost no adjacency, but the
third missed P4's 10 s. So records still wait, and other work does not. On 8 cores, beside builds, `137f6f0` and the variant without a pause had no violation, and `ed96805` had 209.

The final code had three runs on 4 cores beside builds and tests. Violations: 1,530; 4; 7. Adjacencies lost: 0; 0; 0. Seconds to settle: 2.6; 2.3; 3.2.

Fault exploration draws up to 80 routers on a core, but 3,000 seeds did not find this bug without the fix. It now also slows both ends of a link down, which finds cause 5 (the mutation `lease_ignores_slipping_ticks`). With the fix, the cold start of seed 1114953, 75 routers on one slow core, is too late for its check.

## Under steal time, and on 3 cores

`c0418c3` on 4 cores, with nothing else on the virtual machine:

| Steal time | Routers' CPU time | Result |
| --- | --- | --- |
| 0 s | 345 s | No violation, no adjacency lost, settled in 2.4 s |
| 43 s | 534 s | 50,916 violations, no adjacency lost, P4 missed |
| 71 s | No report | About 90 ends of adjacencies lost, 37 alarms `link_too_slow`, and stopped after 3 minutes without convergence |

The third run's losses began 3 s after the silent cut's leases had expired, before the burst, and most ended within 25 s. Hubs lost their links one after the other.
The first one's log has steps of 1.3 to 1.6 s between reading a closed connection and reporting it. That fits a hub that gets only its fair share of a core, and whose received
signaling is not charged to the work budget. Why the network did not settle afterwards is unknown.

Two changes were tried, in five labs at once, each on 3 cores and in `/dev/shm`, for 400 s. The cuts account for 52 ends of adjacencies.

| Variant | Ends that went down | Violations by the burst | Progress |
| --- | --- | --- | --- |
| Unchanged | 206 | 9,573 | Finished its audit |
| [A late router reads a socket's backlog at once](../../experiments/read-backlog.patch) | 193; 241 | None counted; 37,012 | Still in the initial load; not converged |
| That, and a late router keeps send windows of at least 72 KiB | 190; 3,102 | 39,823; 12,465 | Neither converged |

The large windows ended the alarms `link_too_slow`, but not the losses, so small windows are probably a symptom, and may protect a hub. Neither change was adopted. The unchanged code had only one run.

## Why hubs lost their links, and why the network did not settle

A temporary build logged the CPU time and the wall time of each pass of the event loop, and each late renewal of a lease. All runs below had a second lab, builds and tests
on other cores, and at most 2 s of steal time, unless a row gives more. Three more causes showed in `310b2db`.

6. **A lease grew only with the lateness of its own router.** On 3 cores a router waits about 200 ms for each millisecond that it runs. After the silent cut, the hub `s107-2` had consecutive passes of 1.6, 2.6 and 2.5 s.
   The longest took 12.8 ms of CPU time, 9.3 of them for 215 kB of frames, which had arrived during the pass before. Its neighbors have little work and get a core promptly, so their leases lasted 1.6 to 2.3 s.
   In an earlier collapse's logs, eight neighbors' leases expired within 0.7 s, and the hub then read their closes. Single passes also stalled without warning, for 1.7 s on 4 cores, with 10 ms charged to sending 7 frames.
7. **Setups were repeated after 6 s**, although each late router holds a message for up to 200 ms and none is lost. Long after the last request, 784 of 833 attempts a second timed out, and 5,500 tunnels were down.
8. **Postponed reoptimizations resumed whenever a router's lag dipped.** The idle routers took 3.9 of 4 cores and stayed late, so 534 of them still had the pass of the last repair pending. In one run the passes began 40 s after the
   databases had agreed, during the audit, which reported different digests, leaks and broken label tables.

Some runs that never reported had settled. The routers' group has nice -15, so the driver got 6% of a core to replay its history, and did not react to SIGINT meanwhile. In the runs on 3 cores that have a report, except the first, it was moved to a free core for the audit.

| Cause | Fix | Cost, under overload and for up to 9 s after it |
| --- | --- | --- |
| 6 | On a late router a lease lasts 4 times the greatest age at which it was recently renewed, up to 9.8 s. After 10 s of overload it lasts at least 3.8 s, if the lag is 5 ms | A silent failure is detected that late. Its tunnels read `unconfirmed` after 1.9 s, as before |
| 7 | A late head-end waits up to 60 s for a setup that preempts nothing | None measured |
| 8 | After 10 s of overload, a late head-end cancels a pass that only returning links have triggered | Its tunnels stay on their detours until the next trigger, or `tunnel reoptimize` |

Each row is one run. Rows add up, unless they say otherwise. Violations are mostly working tunnels that read `unconfirmed`.

| Variant | Cores | Ends lost without a fault | Settled after, s | Violations | Notes |
| --- | --- | --- | --- | --- | --- |
| `310b2db` | 3 | 0 | Missed P4 | 34,870 | |
| The same | 3 | 60 | No report | | 1,000 tunnels were still down about 75 s after the burst |
| The same | 4 | 0 | 3.4 | 4,486 | |
| The same | 4 | 0 | Missed P4 | 8,046 | |
| Leases follow their renewals | 3 | 0 | No report | | 10 renewals came after the old term. One after a sudden stall used 94% of the new one |
| Setups wait | 3 | 0 | No report | | |
| The same | 3 | 0 | 5.4 | 404,691 | 47 renewals came after the old term, one at an age of 6.1 s. The passes stayed pending |
| The same | 4 | 0 | Missed P4 | 26,008 | A sudden stall used 98% of a term |
| At least 3.8 s in a sustained overload | 4 | 0 | 8.8, and changed again | 13,734 | Cause 8 |
| Passes are cancelled | 3 | 0 | 3.5 | 45,367 | No setup timed out, and the burst took 16 s |
| Instead, the same without waiting for setups | 3 | 0 | 4.0 | 178,780 | 2,905 setups timed out, and the burst took 26 s |
| **`4f159db`**, five runs | 4 | 0; 0; 2 in the cold start; 0; 0 | 3.8; 2.6; 3.6; 3.6; 3.7 | 0; 0; 0; 3; 0 | The first ran beside the last run of `310b2db` |
| The same | 8 | 0 | 0.4 | 0 | |
| **`f3ec9f1`**: an expiry uses the present lag, four runs | 4 | 0; 0; 0; 0 | 3.4; 3.0; 2.7; 3.3 | 0; 2; 0; 1,278 | |
| The same, two runs | 3 | 0; 0 | 4.3; 4.0 | 112,752; 91,647 | 557 and 1,497 requests of the burst failed |
| **`df77ab3`**: only late slices cancel a pass | 4 | 0 | 4.1 | 7,094 | 5 s of steal time |
| The same | 4 | 0 | No report | Over 5,186 | 7 s of steal time. Its directory was deleted by mistake after the audit |
| The same | 3 | 0 | 4.1 | 183,164 | The idle routers stayed late, and the audit found 11 tunnels down |
| The same | 8 | 0 | 1.9 | 0 | 11 s of steal time |

The logs of the loss in a cold start were not kept. In nine more cold starts no adjacency ended, but two handshakes expired on routers with a lag of 50 ms, whose last tick had granted no extension.
So `f3ec9f1` applies the lag at the expiry too (`SecondStallInARowEndsNoAdjacency`). That this was the cause of that loss is a guess.

A tester, a model, found two effects of the average lag, which stays high for 7 to 9 s after the last late slice. An idle head-end cancelled the move back to a link that was repaired after the load; `df77ab3` fixes that
(`OverloadThatHasEndedCancelsNoReoptimization`). That move and its record still wait for the average, and in that scenario the record came after P4's 10 s. And 1.5 s after four pauses of 0.5 s, idle routers restored a silent cut
in 2.4 to 4.1 s, against 1.6 to 1.8 s before. That remains as a cost: ending the extension sooner could not be measured on a saturated machine in time.

By mistake, an idle lab of `310b2db` and a starting one with the fixes of the renewals and the setups shared 3 cores for 2 minutes. The first collapsed, to 124 tunnels up and 550 ends down. The second lost one end, in its cold start.

Not built: a bound on the frames of a pass, and keepalives within a pass. A lease needs the echo of a recent frame, and frames are handled in order, so the echo would wait just as long in the hub's queue. Each further pass would also cost the hub about 1.5 ms.
The commits between `26ea36c` and `310b2db` were not bisected: the logs of `c0418c3` show cause 6 too.

The tests are in `tests/scenarios/overload/overload_test.cc`, and fail without their fixes: `SlightlyLateRouterKeepsItsAdjacencyWithABusyNeighbor` and `SuddenStallInASustainedOverloadEndsNoAdjacency` (6), `RestorationAcrossLateRoutersIsNotRepeated` (7),
and `SustainedOverloadCancelsTheReoptimizationAfterARepair` (8). Five more bound the costs. The new terms hid the mutation `lease_ignores_slipping_ticks` from 2,000 seeds, so it now limits all terms; 3 of 121 seeds then fail.
No test now covers the term for slipping ticks alone: all scenarios pass without it, so the new terms may subsume it.

## The last runs

`f882f1d` on 4 cores, with 0 to 2 s of steal time. A tester's lab of a few routers ran on two other cores during parts of the first two runs and that of `6cdbaa5`.

| Run | Violations until the burst | Ends lost without a fault | End |
| --- | --- | --- | --- |
| 1 | 778 | Not counted | Stopped after 260 s, in the audit; its state was not read |
| `6cdbaa5` | 0 | 0 | Passed in 148 s |
| 2 | 29,536 | 0 | Stopped after about 225 s, in the audit. A minute after the burst the 4 cores were still saturated, and `pomona status` from other cores showed 44,999 tunnels up, none down, and one database |
| 3 | 13,731 | 0 | Stopped for lack of time after 166 s, between its audit and its report. 25 s after the audit began, all 45,000 tunnels were up, with one database |

There was no time for two more runs of `6cdbaa5`. The goal of three runs that report a settled network without a lost adjacency is not met.

## The flags of P3

`lab run` dated a cut from its issue ([since fixed](lab_blames_router_for_late_cut.md)), but on 4 cores the routers confirm it 0.2 to 1.7 s later, and evidence expires 1.9 s after the cut itself. In a lab whose run had just had such flags,
a separate client started a burst of 3,000 requests, cut a conduit silently, and read affected tunnels 2.00 to 2.45 s after the cut's confirmation. Of 1,288 reads for three conduits,
all were answered, and none showed a tunnel up on a cut link.

No run with a report listed a leak, or an up tunnel without a reservation. The audits that did had read a network that was still flapping, one router after the other.

A run with 200 faults on a saturated machine, with `310b2db`, flagged tunnels as up without a reservation at two moments. At one, the head-end had stalled for over 2.5 s, and the flags came exactly 2 s after its neighbor's lease expired, so its down events were late.
At the other, the head-end was late enough for six neighbors' leases to expire, but the start of the 2 s was not identified. The separate client of that run found no violation in 236,198 reads of up tunnels.

## Three labs on one disk

`740b2c62` and the baseline `7949f21` alternated on an otherwise idle machine, each with labs on 4, 8 and 16 cores at the same time. The third run of each had about 130 s of steal time, and the others under 6.

| Cores | Violations | Baseline | CPU s | Baseline |
| --- | --- | --- | --- | --- |
| 16 | 9, 202, 121 | 0, 2, 15 | 637, 479, 467 | 572, 582, 625 |
| 8 | 0, 5, 58 | 0, 0, 0 | 484, 487, 462 | 508, 526, 522 |
| 4 | 9, 0, 26 | 0, 0, 0 | 405, 415, 421 | 356, 355, 388 |

Only each run's first violation was printed: `replica_unresponsive` in eight of the nine runs that had one, both of the baseline's among them. [few-cores.md](../few-cores.md#the-disk) traces it to the shared disk.
