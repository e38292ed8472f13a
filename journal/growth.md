# 0.3.0 with 2,000 and 6,000 routers

## The question for many machines

One machine with 32 cores holds 2,000 routers at 63 a core. 6,000 need about 110 GB, and 188 routers would share each core. It also has no network
between its routers, and no part that can lose power by itself. The simulator omits TLS handshakes, SQLite and the kernel. So one question is left:

**At 6,000 routers and 19 a core, does a machine's power loss and return during the burst break a promise or lose another adjacency, also with paths twice as long
and a fifth of the links between machines?** [0.1.0](scale.md#6000-routers-at-19-a-core) lost 42 to 175.

The least that answers it is 40 machines with 8 cores, and one for the driver.

## Method

The machines are virtual, with 8 AMD EPYC cores, and a fixed loop ran 2.3 times slower on the slowest than on the fastest. Their network is a tunnel with an MTU of 1,500 and a round trip
of about 2 ms. It takes 7 to 9% of the CPU time, on the machines' own cores. `chronyd` synchronizes the clocks. Each figure is from one run, under `perf`.

```sh
pomona --lab DIR lab prepare WORKLOAD --hosts hosts.csv      # then copy DIR to every machine
benchmarks/host_profile.py record HOST &                     # on every machine; at the end, stop it and run `fold HOST`
pomona --lab DIR lab up WORKLOAD --host HOST                 # on every host at once; its time is the cold start
pomona --lab DIR lab run WORKLOAD --attach --clock-skew 5 --may-fail HOST --report report.json
benchmarks/time_budget.py report.json */*.json.xz
```

| Workload | Routers; tunnels | Mean hops | Links between machines | Tunnels over the lost machine |
| --- | --- | --- | --- | --- |
| `pomona-6000`, made like `pomona-600` with demand that falls by e every 300 km | 6,000; 400,000 | 6.5 | 13.5% | 39,000, the most of any machine; 14,400 in transit |
| Long paths: the same graph with 1,100 km and 0.3 times the bandwidths. 100 random sites change machines | The same | 13.5 | 19.7% | 76,000; 51,000 |

Each has 200 requests a second, three cuts, and at 40 s a burst of 50,000. One machine loses power as the burst starts, and restarts 9.5 s later. At 66 s, 17 conduits with about 2,100 tunnels each are cut at once.

**The limits** use the unit costs of [the CPU model](cpu-model.md#calibration-for-repairs), on the 8 cores of the busiest machine.

| Phase | Counted | Limit |
| --- | --- | --- |
| Cold start | 150 routers install 12,000 records each, at 2.1 µs | 0.5 s |
| Load | 146,000 hops with a Path and a Resv at 11 µs, and 19,000 searches at 35 µs. The driver must also fetch 1.1 GB of events, through a tunnel of a few hundred Mbit/s | 0.5 s |
| A cut | The [floor](../docs/report.md#cuts) | 35 ms |
| Burst | An eighth of the load, and a round trip. The driver needs 0.3 s to send it | 0.13 s |
| 17 conduits | 3,600 repairs with 15 messages each | 75 ms |
| A machine's loss | It is silent: the hold time, and the floor | 0.85 s |

## Run 1: `ca65520a`

| | Cold start | Load | Cut of 2,274 | Cut of 3,181 | Machine's loss | Burst | 17 conduits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Time; the limit** | **16.2; 0.5 s** | **36.1; 0.5 s** | **73; 36 ms** | **64; 34 ms** | **17% in 2 s** | **35.6; 0.13 s** | **94% in 2 s** |
| The typical request or tunnel; the p99, ms | | 133; 561 | 32; 73 | 36; 64 | | 525; 21,461 | 106; over 2,000 |
| Machines done: 50%; 90%; the last | 12.0; 12.8; 16.2 s | 35.0; 35.5; 35.6 s | 80; 90; 91 ms | 63; 69; 74 ms | Not in 2 s | 22; 28; 36 s | Not in 2 s |
| Cores computing; sending; on disk; idle, % | 80 in all | 43; 15; 5; 37 | 36; 16; 0; 48 | 30; 15; 0; 55 | 53; 23; 2; 22 | 50; 18; 1; 32 | 52; 21; 1; 26 |
| The busiest machine, % | | 78 | 78 | 69 | 92 | 93 | 94 |
| Sent by one machine at most, Mbit/s | | 102 | 173 | 168 | 165 | 155 | 238 |

A saturated machine reads 92 to 95%, since its host takes the rest. The mean PSS was 21.0 MB, and the largest 47.4.

**The answer was yes: 3 adjacencies were lost, and there were 108,584 violations.** Most were working tunnels that read `unconfirmed`. P2, P3 and P4 were broken too. There was none before the power loss.

**Why the last ones were last.**

- *Cold start:* a slow machine.
- *Load:* none was. All waited for the driver's 100 waves of 4,000.
- *Cuts:* the last machines had a few distant head-ends, and waited for fiber. Churn alone kept 35% of all cores busy, mostly with bandwidth records and keepalives.
- *Everything after the power loss:* seven machines beside the lost one stayed saturated for 45 s, with 130 runnable threads, while half of the others were under 60%. 80 s after the last fault they
  were still 60 to 77% busy, and the others 9 to 45%.

## The hard case: a hole in the map

The collapse needs neither many machines nor 6,000 routers. `pomona-600` shows it on 16 cores if its 80 most central routers pause 200 ms into the burst, die, and start 9 s later:
26 and 48% of the bandwidth in 2 s, and 63,887 and 27,837 violations. The simulator without a CPU model restores 97% of it after 1.12 s, so the protocol is sound and CPU time is short. Three costs feed each other.

1. The routers beside the hole still have the records of those inside. Their bypasses enter it again and again: 70,000 reroutes for 30,000 repairs, also for LSPs whose head-end is dead.
2. Detours around the hole have 17 to 31 hops. A late router lowers its age limits, so every such LSP is always overdue, and each of its links sends a keepalive every 50 ms. With no other work,
   that took 14.7 of 16 cores, and kept the routers late. [Urgent ages as datagrams](keepalive-datagrams.md) lowered it to 5.2, and the violations to 2,216.
3. Tunnels to the dead routers search the whole graph, again after each change.

| Share of the CPU time | Cause | Change |
| --- | --- | --- |
| 7.3% on the saturated machines | Waking blocked setups ran a widest-path search to learn which tail-ends are reachable | `PathFinder` asks link state, which already knows. A search across a partition fails at once |
| 3.3% of all machines after a cut | `GroupCatalog` searched and scanned the whole graph for unreachable routers | The same |
| 4% on the saturated machines | An urgent datagram was inserted at the front of a vector of thousands | Two deques, in the same order |
| The driver: 140 s after the run | The reference planner searched for 24,000 tunnels with a dead end | It compares partitions first |
| Up to 1 s of a large cut's time | Link ends on other hosts were not armed, and the command waited for a saturated router | [They are](failure-matrix.md) |

The driver kept up otherwise: 8.1 million events without a gap, at most 1.2 million waiting for the checkers, and 4.9 GB at its peak, in the final audit.
Reviewing tunnels after a link's return was no cost: the distance bound already skips them, and moves had under 1% of the work units.

**What failed.**

- *A head-end that awaits no repair* if its path enters and leaves a silent region larger than a site. The repairs go on regardless, so its Paths only add load: in the simulator with 32 cores, 74.6% of the bandwidth was back in 2 s, against 94.7%.
- *Waves of 16,000*, since the machines were 37% idle in the load. It took 43 s against 36, on worse machines, and broke promises (runs 2 and 3). Waves are 4,000 again.
- *Routers without the lab's scheduler weight*, in case they starved the tunnel (runs 2 to 4). Nothing improved, and the cold start was slower. That too is confounded with steal time.

## Later runs

Each set of machines was new, and the later two shared their hosts with busy neighbors. In run 1's load the median machine had no steal time, and two had about 20%.
Afterwards a fifth of them had over 28%, and the worst 50 to 68%: up to 60 routers for each real core. **So these runs cannot be compared with run 1, and do not show what the changes gained.**

| Run | Commit; workload | Median steal in the load | Load, s | Two cuts: p99, ms | Machine's loss: bandwidth in 2 s | Burst, s | 17 conduits: bandwidth in 2 s; p99, ms | Adjacencies lost | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `ca65520a` | 0% | 36 | 73, 64 | 17% | 36 | 94%; over 2,000 | 3 | 108,584 |
| 2 | `6d259b47`, waves of 16,000 | 18% | 43 | 78, 106 | 13% | 44 | 83%; over 2,000 | 74 | 317,184 |
| 3 | The same, stopped in the load | | | | | | | | 18,740 by then |
| 4 | `09ab8aa5`, no power loss | 12% | 77 | 65, 127 | | 13 | 99%; 1,681 | 7 | 1,486 |
| 5 | `545be8e9` | 10% | 62 | 48, 78 | 16% | 37 | 99%; 1,397 | 1, from a cut command that came 6 s late | 109,127; about 13 before the loss |
| 6 | The same, long paths; stopped in the audit, so no report | | About 135 | | | | | 157 in the load, and 6 after the loss, by the logs | 128,350 in the load |

Run 5, in the form of run 1. Run 4's burst, without a power loss, had a p99 of 1.9 s, and its machines were done after 2.6, 4.2 and 13.5 s.

| | Cold start | Load | Cut of 2,282 | Cut of 3,184 | Machine's loss | Burst | 17 conduits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Time; the limit** | **20.7; 0.5 s** | **61.9; 0.5 s** | **48; 35 ms** | **78; 34 ms** | **16% in 2 s** | **36.5; 0.13 s** | **1,397; 75 ms** |
| The typical request or tunnel; the p99, ms | | 153; 923 | 27; 48 | 28; 78 | | 894; 23,440 | 131; 1,397 |
| Machines done: 50%; 90%; the last | 16.1; 19.6; 20.7 s | 60.2; 60.7; 61.5 s | 48; 72; 74 ms | 53; 101; 104 ms | Not in 2 s | 21; 24; 37 s | 1.5; 1.9; over 2 s |
| Cores computing; sending; on disk; idle or stolen, % | 52 in all | 36; 13; 4; 46 | 13; 7; 1; 79 | 19; 9; 1; 72 | 47; 17; 4; 32 | 49; 16; 2; 33 | 43; 16; 1; 40 |
| The busiest machine, % | | 69 | 55 | 57 | 88 | 94 | 94 |
| Sent by one machine at most, Mbit/s | | 94 | 36 | 45 | 111 | 162 | 158 |

The last machines of the load and of the first cut had 28 to 47% of steal time, and each wave waits for them. Those of the burst again lay beside the lost machine.
They now recovered 35 s after the loss, and fell to 13 to 26% at rest. The lost machine converged 16 s after its restart, against 28. The mean PSS was 20.7 MB.

## After the changes for a lost region

[The retries and queries that followed a loss](region-loss.md) grew with the network, and one machine cannot show what their removal gains at this size. So the question is the same, for the short paths only:
**does a machine's loss at 6,000 routers still break a promise?** It takes one run, on 41 machines as before.

**It does: 61,374 violations, of P2, P3 and P4 among them, but no lost adjacency.** Run 7 is `ac199180`, built with a profile and run without `perf`. The median steal time was 1 to 3%, and that of the worst machine 12 to 41%,
so it compares best with run 1. The clocks were stepped by up to 18 ms during the cold start. The 17 conduits were chosen anew. [The plot](../docs/performance.md#growth) shows this run for 6,000 routers.

| | Cold start | Load | Cut of 2,277 | Cut of 3,186 | Machine's loss | Burst | 17 conduits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Time; the limit** | **15.6; 0.5 s** | **47.8; 0.5 s** | **44; 36 ms** | **48; 34 ms** | **15% in 2 s** | **29.2; 0.13 s** | **822; 75 ms** |
| The typical request or tunnel; the p99, ms | | 177; 789 | 26; 44 | 29; 48 | | 665; 18,676 | 68; 822 |
| Busy cores: the mean; the busiest machine, % | | 52; 63 | | | 64; 93 | 58; 95 | 54; 90 |

Two working tunnels read `unconfirmed` in the load. The other listed violations follow the loss. Eight machines were then over 80% busy for 36 s, and up to 80% for 16 s more; before it, the busiest had 44%.
There were still 62,000 reroutes and 22,000 abandoned repairs, and 104 alarms `link_too_slow`. The listed alarms and late answers name the same few routers again and again.
So the simulator's 1,200 routers, which had no violation, do not predict this size. **This run was not profiled, so what now saturates those machines is not known.** Flooding had 78% of the work units of the whole run, and restorations 5%.

## Smaller networks on those machines

Two runs of each, side by side, at 19 or 20 routers a core: `09ab8aa5` without the scheduler weight, and then `545be8e9`, which the plot shows for these sizes. None lost an adjacency.
The same cuts of `pomona-600` take about 35 ms on one quiet machine, so the network and the steal time dominate these times.

| Routers; machines | Load, s | Two cuts: p99, ms | Burst, s | Violations |
| --- | --- | --- | --- | --- |
| 60; 3 cores of one | 1.2; 1.5 | 34, 21; 37, 22 | 0.1; 0.1 | 0; 0 |
| 600; 4 | 13.9; 5.8 | 417, 310; 105, 53 | 2.2; 0.8 | 0; 0 |
| 2,000; 13 | 26; 22 | 125, 228; 424, 427 | 3.3; 3.3 | 7; 3 |

## 2,000 routers on one machine

32 cores that compilers shared, 133,000 tunnels, the first 21 s of the workload, and one run each.

| Commit | Cold start; load, s | Two cuts: p99, ms, over a floor of 41 | CPU s | Adjacencies lost; violations |
| --- | --- | --- | --- | --- |
| About `3700dda7` | 29; 90 | 102, 335 | 3,380 | 1; 20 |
| `6d259b47` | 41; 73 | 122, 153 | 2,567 | 0; 0 |

## What stands in the way

The limits are for the busiest machine, at 11 µs for a signaling message and 2.1 µs for a record.

| Missed target | Measured | Limit | The rest |
| --- | --- | --- | --- |
| A machine's loss: 97% in 2 s, and no violation | 15% | The hold time of 0.8 s, and 13,900 tunnels with about 20 messages: 55 ms of the 56 cores beside the hole | In run 5's profile, searches had under 15% and no function over 6%. The repairs share saturated machines with the burst for seconds, but have precedence for only 140 ms. A router at the hole gets one turn in 150, whatever it has to do |
| A cut of 34,000: 500 ms | 822 for 36,257 | 75 ms | The median is 68 ms. Eight machines were still over 80% busy from the loss. No run has cut these conduits in a quiet network |
| The burst: 1.5 s | 29 s | 0.13 s | Requests to the lost machine cannot end before it is ready again, 24 s later. Without a loss, run 4 took 13 s, and 90% of its machines 4.2 s |
| The load: 20 s | 48 s | 0.5 s for the setups. Meanwhile each router installs up to 6,000 bandwidth records a second, which takes 1.9 of 8 cores | Half of the cores are idle, since each of 100 waves waits for the slowest machine. Larger waves broke promises. It needs a window for each head-end |
| Memory: 12 MB | 20.6 | 9.3 MB: the records' bodies 3.6, the edges that a search reads 1.5, search tables and tunnels 1 each, and the process 2.2 | [Decoded copies of the bodies](large-networks.md): edge details 3.8 MB, names and groups 2.4, nodes and origins 2 |
| 2,000 routers on one machine: 100 ms | 212 and 103 for `96cb9b64` on quiet cores | The floor of 40 ms. 5,500 repairs with 15 messages take 28 ms of 32 cores | Not profiled at this size. With 600 routers, [the cost is in the frames](time-budget.md), and here 63 routers share a core |
| 200,000 tunnels, a cut of 20,000: 100 ms | 188 for 27,924, likewise | 15 messages each take 144 ms of 32 cores, or 103 ms for 20,000 | Within a third of the limit, so only a cheaper message helps |
| Long paths: no violation | 128,350 in the load of run 6 | Twice the hops: 1 s for the setups | Not profiled, and not run again. Early keepalives for every LSP of over 12 hops are the likely cause |

The next step is a profile of the routers at the hole, and then precedence for repairs for as long as they last, which the guard on requests now forbids.
The driver's planners still take over a minute after a run with 17 conduits. Before any recorded change, its P4 message also gives the time since 1970.
