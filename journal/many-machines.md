# A machine's loss on many machines

## The questions

One machine cannot answer them: its survivors inherit the cores of the lost routers, its links have no real network, and 6,000 routers need 110 GB and 320 cores.

**A. Do four machines of 8 cores, with `pomona-600`, restore 97% of the planner's bandwidth at the hold time plus 200 ms after one machine's silent loss in the burst, with no violation, and with at most 40 CPU s on the survivors in the next 7.5 s?**
0.3.0 had 87 to 99% after 2 s and took 124 CPU s, and three of six runs broke P2. It takes four machines, and one for the driver.

**B. With `pomona-6000` at 19 routers a core, what saturates the neighbors of a lost machine, and do its loss and return still break a promise?**
[0.3.0](growth.md#after-the-changes-for-a-lost-region) had 15% and 61,374 violations, and was not profiled. It takes 40 machines of 8 cores, and one for the driver.

The liveness thread, the repairs around a lost region and the head-ends changed much after the first run of B, and no smaller network had shown its violations. So B was asked again before those changes were final, and once more after them.

## The answers

- **A: nearly for a machine at the edge, and no for the one in the middle.** The first takes 983 to 1,022 ms for a target of 1,000, and 41 to 43 CPU s. The second has 84 to 91% after 2 s, like 0.3.0, and takes 89 to 106 CPU s.
- **B: path searches and signaling saturate the neighbors, and flooding does not.** The last run had 69 violations, of P2 and of one replica's session, and none of P3 or P4. Only 20% of the bandwidth was back in 2 s.

## Method

The commands and the machines are as in [growth.md](growth.md#method): virtual, with a tunneled network of MTU 1,500 and a round trip of 2 ms. Each set of machines was new, and their processors and steal times differ, so compare runs only within a set.

The workloads keep the initial tunnels, 26 or 30 s of churn and the burst, which starts at 6 s. They have no cuts. 200 ms into the burst, one machine drops all packets to the others by a routing rule, and kills its routers. After 9.5 s it removes the rule and runs `lab up`.
So the loss is silent, but loses no unsynced write. The machine learns the time from a tunnel that the workload adds at one of its routers.

The driver dates a loss at its last answered probe, which was 8 to 77 ms early. Times are from the real loss, with the report's in parentheses. CPU time is that of the survivors' routers.
Runs under `perf` use programs with frame pointers. After the first commit, those reused its profile for the optimizer.

## A: four machines

The *edge* machine has 19,300 tunnels, of which the planner restores 3,100. The *middle* one has 25,700 and 1,600, which is 9% of their bandwidth, so the report gives no ratio and no time for it.
No run lost an adjacency. Rows of one set ran on the same machines, and those of set 3 alternated.

| Set | Commit | Lost | 97% after, ms | Bandwidth in 2 s, % | CPU s in 7.5 s | Most steal on a survivor, % | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | Edge | 1,403 (1,456) | 99.8 | 63 | 0 | 0 |
| 1 | `f9383c67` | Edge | 1,891 (1,899) | 98.7 | 83 | 1 | 0 |
| 1 | `f9383c67`, the first under `perf` | Middle | | 81; 81 | 137; 136 | 1; 3 | 0; 0 |
| 2 | `f82db70e` and [tree flooding](mass-changes.md), under `perf` | Edge | 1,237 (1,291) | 100 | 66 | 2 | 0 |
| 2 | The same without `perf` | Middle | | 96; 95 | 126; 122 | 1; 1 | 0; 0 |
| 3 | 0.3.0 | Edge | 1,415; 1,379; 1,270 (1,425; 1,403; 1,324) | 99.2; 99.6; 97.7 | 60; 64; 55 | 6; 47; 4 | 0; 0; 0 |
| 3 | **`2291e9d6`** | Edge | **983; 1,015; 1,022** (999; 1,054; 1,079) | 100; 100; 100 | **43; 41; 42** | 6; 5; 3 | 0; 0; [2](bugs/driver_reuses_connection_to_returned_host.md) |
| 3 | 0.3.0 | Middle | | 87; 91; 89 | 125; 126; 118 | 5; 11; 4 | 0; 0; 0 |
| 3 | **`2291e9d6`** | Middle | | **89; 91; 88** | **100; 106; 89** | 7; 28; 7 | 0; 0; 0 |
| 3 | `3ba713f0`, under `perf` | Middle | | 84 | 95 | 2 | 0 |

**The middle machine had 95 to 96% in set 2, and lost that again.** The later runs have 62 to 302 victims of preemption, like 0.3.0's, and those of sets 1 and 2 had none. In two of them the victims that were still down had 5 and 10% of the planner's bandwidth, which is the difference. The commits between were not bisected.

| Survivors' cores after the loss, % | Edge: computing; kernel; disk; stolen; idle | Middle, the last row above |
| --- | --- | --- |
| 0 to 0.8 s, the burst and the leases | 36; 22; 3; 4; 36 | 35; 20; 2; 3; 41 |
| 0.8 to 2 s | 27; 16; 2; 3; 51 | 69; 22; 0; 1; 7 |
| 2 to 4 s | 14; 12; 2; 5; 67 | 56; 24; 0; 1; 18 |
| 4 to 7.5 s | 8; 7; 1; 3; 82 | 23; 14; 2; 1; 60 |
| 9.5 to 15 s, the return | 33; 22; 1; 6; 39 | 42; 23; 1; 1; 34 |

The limit is the hold time and 65 ms. At the edge, the three survivors finish within 40 ms of each other. Churn alone takes 15 of the 42 CPU s, and the burst about 7 more before the loss is detected.
In the middle, all three are still restoring at 2 s. From 0.8 to 2 s, head-ends' searches and queues take 26% of the CPU time, bypasses 3%, the liveness threads 7% and flooding 2%. The rest is signaling, frames and wake-ups.

## B: 6,000 routers

The lost machine has the most tunnels: 38,000, of which the planner restores 13,800. All three runs were under `perf`, and none lost an adjacency after its cold start.

| Run | Commit | Steal in the load: median; worst, % | The same after the loss | Load, s | Bandwidth in 2 s | Burst, s | The machine is ready again after, s | Violations: before the loss; after it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `f9383c67` | 3; 49 | 3; 45 | 65 | 11% | 35 | 17.5 | 70; 1,320 |
| 2 | `f82db70e` and tree flooding | 6; 57 | 4; 60 | 77 | 17% | 32 | 14.5 | About 10,700; 850 |
| 3 | `3ba713f0` | 5; 36 | 2; 42 | 49 | 20% | 26 | 18.9 | 0; 69 |

- **Runs 1 and 2** had `down` events after P3's deadline and answers after 7 s, on the machines beside the hole, and [missed P4](bugs/postponed_reoptimization_outlasts_convergence.md).
- **Their violations in the load** were working tunnels that read `unconfirmed`. In run 2 they came with 27 alarms `link_too_slow`, each for a link between another machine and one with 46 to 66% of steal time. Run 3 had no such machine, so it does not show that this is fixed.
- **Run 3** lists answers after 7.0 to 7.4 s from three head-ends beside the hole, one write that timed out on the returned machine, and one `replica_unresponsive`. The report lists only 10 of each check.
  In its cold start, one whole machine stood still for 0.75 s as `perf` started there, and 510 ends of adjacencies were lost.

Where the time of run 3 went. The limits are those of [growth.md](growth.md#method).

| | Cold start | Load | Machine's loss | Burst |
| --- | --- | --- | --- | --- |
| **Time; the limit** | **22.9; 0.5 s** | **48.9; 0.5 s** | **20% in 2 s; 0.85 s** | **26.2; 0.13 s** |
| The typical request or tunnel; the p99, ms | | 179; 766 | Both over 2,000 | 963; 17,387 |
| Machines done: 50%; 90%; the last | 15; 22; 23 s | 47.7; 47.9; 48.1 s | Not in 2 s | 20.0; 21.4; 26.8 s |
| Cores computing; sending; on disk; idle or stolen, % | Not profiled | 37; 14; 4; 45 | 48; 17; 3; 32 | 42; 14; 1; 42 |
| The busiest machine, % | | 75 | 89 | 91 |
| Sent by one machine at most, Mbit/s | | 92 | 111 | 146 |

No machine was last in the load, since all wait for the driver's waves. In the burst, most machines wait for requests to the lost routers: only 7 of 50,000 were refused, and the others were repeated until the machine was back.
The last ones lie beside the hole. Eight machines were over 90% busy at first, three still after 20 s, and none after 30 s. The median machine was 49 to 77% busy.

### What the neighbors do

These are shares of the CPU time in run 3, in percent, with run 1's in parentheses. The neighbors are the seven busiest machines.

| | Neighbors before the loss | 0.8 to 2 s | 2 to 9.5 s | 9.5 to 30 s | The 15 idlest, 2 to 9.5 s |
| --- | --- | --- | --- | --- | --- |
| Busy cores of 8 | 2.4 (2.5) | 7.3 (7.3) | 7.0 (7.2) | 6.6 (6.3) | 3.5 (3.1) |
| Head-ends: searches, queues and ledger queries | 0 | 16 (9) | 24 (20) | 7 (5) | 1 |
| Bypasses and detours | 0 | 10 (18) | 8 (15) | 2 (2) | 0 |
| Plans | 2 | 0 | 1 | 4 (4) | 1 |
| Flooding and its tree | 6 | 4 (9) | 9 (5) | 10 (8) | 18 (16) |
| The rest of the core, mostly signaling | 9 | 24 (17) | 13 (14) | 16 (16) | 9 |
| Liveness threads | 26 (30) | 11 (14) | 10 (14) | 14 (19) | 11 (16) |
| The loops' sockets and TLS; disk | 16; 2 | 10; 3 | 10; 2 | 14; 2 | 19; 2 |
| The network's tunnel | 11 | 4 | 5 | 7 | 9 |
| Wake-ups, allocation and the rest | 29 | 17 | 17 | 24 | 30 |

**Work units misled us.** Flooding had 79% of those of run 1, since all 6,000 routers spend them all the time. The neighbors spent 4 to 10% of their CPU time on it.

The repairs went on for 15 s in runs 1 and 2, and ended within 4 s in run 3. Head-ends then took the freed cores. In run 1 the busiest router got 18% of a core, and the median one on those machines 4%.

## What stands in the way

| Missed | Measurement |
| --- | --- |
| B: 97% in 2 s | After detection the neighbors have 61 CPU s until the deadline, and repair and restore 2,500 of 13,800 tunnels in them, beside the burst and 24,000 tunnels that have lost an end. They stay saturated for another 370 CPU s until the return. No function has a tenth of that, except the search for a free path with 12% |
| B: no violation | A busy head-end on a saturated machine [answers after 7 s](bugs/overload_collapses_network.md). Requests for lost routers get no refusal, probably because no topology poll succeeds, so they keep adding to its work |
| A, the middle machine | The survivors are 93% busy until 2 s, and 83% until 4 s |

## One machine with few cores

`pomona-600` loses its 80 most central routers 200 ms into the burst, and the driver shares their cores. Each row is one run, beside builds and other labs. Builds are `-O1` unless noted.
The workload's last event is about 26 s after time 0. *Idle* is the time from then until the routers use under 2 cores, to within 4 s.

| Cores | Commit | Violations | Working tunnels down, among those listed | Adjacencies lost | Idle after, s |
| --- | --- | --- | --- | --- | --- |
| 4 | `f9383c67`, optimized | 15,435 | 2 | 2 | Over 70 |
| 4 | Also [raised writers](bugs/starved_writers_report_failed_disks.md) | 4,057 | 0 | 3 | Over 80 |
| 4 | Also [one scheduler group](bugs/restarted_lab_router_loses_adjacency.md): about `96026b8b` | 2,400 | 2 | 0 | 60 |
| 4 | About `b10ccb5f` | 1,474 | 0 | 0 | 70 |
| 4 | Also [no postponed reoptimization](bugs/postponed_reoptimization_outlasts_convergence.md): `0f369b45` | 2,098 | 0 | 0 | 50 |
| 4 | `e06a8129`, and the attempt below | 3,333 | 0 | 0 | 65 |
| 4 | **`3ba713f0`, optimized** | 194 | 0 | 0 | 32 |
| 8 | `00cb518c` | 412 | 1 | 0 | Not measured |
| 8 | About `94f2cd17`, optimized; `0f369b45` | 0; 0 | 0 | 0 | 10; 10 |
| 16 | About `94f2cd17`; `0f369b45`; `3ba713f0`, optimized | 0; 0; 0 | 0 | 0 | About 10 |

**4 cores [still break promises](bugs/overload_collapses_network.md).** The databases agree late. Before the last row's run, `down` events were late too, and answers took over 7 s. The driver gets 2 to 4% of the CPU time, and applies the pauses too late for some checks, so all these runs are invalid too. The last one lists only that and P4.
An audit of a network that still moves tunnels also lists leaks and missing reservations. The runs that had settled by then listed none.

## What failed

| Guess or attempt | Result |
| --- | --- |
| The lab's scheduler weight starves the network's tunnel on a saturated machine | No. A probe's median round trip stayed at 3 ms in A, and at most 15 ms in B. The second middle run of set 2 had no such weight, and did not differ |
| A late head-end shortens a tunnel's evidence on a region's failure notices, without waiting for the records | 3,333 violations on 4 cores, and `down` events were still late. A scenario that withheld the records passed without the change too. Dropped |
| Reachability without the flooding tree's update | Not built. The update took 5 ms a router in run 1, about one and a half passes over the routers behind the hole, and each router needs one anyway |
