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
