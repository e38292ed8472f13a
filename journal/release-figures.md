# The figures of release 0.3.0

This entry has every run behind [the manual's figures](../docs/performance.md). The machines were AMD EPYC virtual machines with 32 cores, which ran one lab at a time. Each section had its own machine, unless it says otherwise.

Times are in ms, and `a/b` is the p99 by count and by bandwidth. *Steal* is the time in s for which the virtual cores waited for the host's, summed over a run. Missed guards follow in parentheses.
No run lost an adjacency without a fault. **One run had violations: the second on 4 cores.** The packet gaps were measured twice, because the host was busy the first time.

## `ac199180` against `7949f21`

The commits alternated, on `pomona-600`. Only the first runs of `ac199180` had the burst without a failure and the quiet failures of 10 s; the others used `--no-control --long-moments`. The time ran out before the baseline's third burst and default run.

| Quiet | Steal | Link | Conduit | Router | Site |
| --- | --- | --- | --- | --- | --- |
| `ac199180` | 88 | 23.3/22.1 | 27.1/27.3 | 35.8/37.1 | 51.2/52.5 |
| | 4 | 22.1/21.8 | 27.4/27.5 | 33.8/36.4 | 52.5/53.0 |
| | 6 | 21.3/21.3 | 25.0/25.6 | 42.5/38.8 | 51.7/52.2 |
| `7949f21` | 4 | 68.8/72.5 | 35.6/37.0 | 147/147 (return 0.85) | 855/897 (slowest 997) |
| | 3 | 68.7/68.7 | 37.7/39.0 | 143/139 (return 0.86) | 977/993 (slowest 1,028) |
| | 2 | 66.0/64.9 | 32.7/32.8 | 151/159 (return 0.89) | 807/825 (slowest 866) |

| 20 ms into the burst | Steal | Link | Conduit | Router | Site |
| --- | --- | --- | --- | --- | --- |
| `ac199180` | 21 | 31.4/29.9 | 39.4/39.5 | 46.3/47.1 | 70.4/70.6 (requests 355) |
| | 6 | 24.8/24.7 | 38.7/38.2 | 38.4/43.4 | 68.8/70.3 |
| | 17 | 25.2/24.6 | 37.5/37.2 | 44.3/52.1 | 67.7/69.4 |
| `7949f21` | 61 | 382/382 | 379/379 (slowest 883) | 1,112/1,073 (slowest 1,249) | 2,000/1,996 (slowest 1,997) |
| | 4 | 320/335 (slowest 769) | 341/385 (slowest 920) | 1,046/1,046 (slowest 1,246) | 1,309/1,394 (slowest 1,958) |

The plot in the manual shows the p99 by count of these two tables.

In the default workload, the silent cut always misses the guard on routes. The third run of `ac199180` is from the next section's machine.

| Default workload | Steal | First cut | Second cut | Silent cut | CPU s | Idle cores | Burst: ms; CPU s in 2.6 to 2.8 s; flood frames | One request |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ac199180` | 4 | 25.1/24.9 | 25.9/26.2 (return 0.78) | 836 | 391 | 0.96 | 207; 18.9; 8,289 | 18.8 |
| | 2 | 25.0/25.0 | 25.2/25.5 (return 0.79) | 778 | 388 | 0.91 | 203; 18.8; 7,862 | 19.3 |
| | 11 | 28.1/28.1 | 26.6/28.5 (return 0.77) | 828 | 420 | 0.97 | 200; 19.6; 10,421 | 19.4 |
| `7949f21` | 6 | 36.3/35.2 | 27.8/27.8 | 807 | 500 | 1.78 | 402; 42.3; 13,535 | 35.0 |
| | 1 | 31.3/30.3 | 28.8/28.9 | 808 | 472 | 1.72 | 233; 36.5; 7,822 | 28.6 |

The baseline keeps the guard on returning tunnels after the second cut, and this release does not. The cause was not traced.
These bursts are as fast as those [without the profile-guided build](cpu-time.md), but the two builds were not alternated again.

## `ac199180` alone

The baseline's figures for these rows are from [earlier runs](restoration-steps.md). Its three runs on 8 cores took 1,339 to over 2,000 ms for the slower signaled cut, and those on 4 cores over 2,000.
They had no violation, and shared their machine with other labs.

| Conduit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Steal of each run below | 2 to 5 | 12 to 34 | 1 to 3 |
| In a wave | 33.1/34.0 (requests 234) | 55.3/54.5 (requests 395) | 35.0/36.4 (requests 289) |
| After a repair | 28.9/28.7 | 30.7/30.9 | 32.9/30.3 |
| `-tight`, quiet | 53.7/57.9 | 56.1/59.7 | 49.2/51.1 |
| `-tight`, in the burst | 86.5/129 (slowest 1,377) | 98.4/1,837 (slowest 1,836) | 71.1/2,000 (slowest 1,212, bandwidth 0.978) |
| Its `bandwidth_restored_ms`; the slowest verdict | 103; 3,286 | 116; 3,876 | 91; 3,286 |

| Cores | Steal | Violations | First cut | Second cut | Silent cut | Burst | Missed guards of the signaled cuts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 0 | 0 | 84/83 | 67/69 | 991 | 2,239 | Routes 222, return 0.82 |
| 8 | 0 | 0 | 75/74 | 86/84 | 1,127 | 2,052 | Routes 244, return 0.83 |
| 8 | 1 | 0 | 71/70 | 72/74 | 825 | 1,955 | Routes 252, return 0.80 |
| 4 | 0 | 0 | 258/242 | 321/407 | 1,613 | 3,564 | Routes 343, return 0.73, metric 1.17 |
| 4 | 0 | **4,326** | 358/356 | 371/480 | 1,850 | 5,800 | Routes 329, return 0.71, slowest 707 |
| 4 | 22 | 0 | 562/506 | 795/1,142 | 2,000 | 4,057 | Routes 521, return 0.52, slowest 1,162 |

The ten violations that the report lists are tunnels that lost their paths by `unconfirmed`, without a fault. That run had no steal time and no other lab, so [the overload](bugs/overload_collapses_network.md) needs neither.

| Single runs | Steal | Result |
| --- | --- | --- |
| `-tight`, a quiet site | 2 | 437/1,112 (requests 227); 97% of the bandwidth at 403 |
| A new network of 600, with seed 7301 | 10 | A router 34.4/33.6 (return 0.80); a conduit 26.7/26.2, and one after its repair 33.8/33.6 |
| 4,000 protected tunnels | **464** | Switches, less the delay: 63 for a quiet conduit, 68 for a router in the burst. All tunnels: 94/94 (routes 232) and 338/1,213 (slowest 1,213) |
| A second conduit after 50 ms | **348** | The first 593/660, the second 512/851 (slowest 851, metric 1.17, routes 345) |

In the last two, the host took over a fifth of the CPU time. So the manual has earlier figures for those rows, which miss their targets too.

## Single runs of `dd460e8b`

Its code is that of `96cb9b64`, before the profile-guided build and [small tunnels first](small-tunnels-first.md).

| What | Steal | Result |
| --- | --- | --- |
| `capacity --survive`, for `s011-2 s080-3` and `s040-1 s120-2` | 0 | 7.2 and 10.5 s; 84 and 131 CPU s |
| `plan --all-srlgs --all-links --all-routers` | 0 | 3.4 s; 81 CPU s |
| The default workload | 3 | Cuts 29.4/27.3 and 24.1/24.1 (return 0.78), silent 819; 398 CPU s; 0.99 idle cores; burst 196; one request 17.1 |
| The same on 4 cores | 0 | 330/295 and 462/462 (slowest 567, metric 1.16, return 0.63, routes 398), silent 1,914 |
| A second conduit after 50 ms | 18 | The first 29.9/29.6, the second 69.4/120 |
| `-overloaded` | 102 | 97% of the bandwidth at 651 and 668, and at 1,524 for the silent cut (bandwidth 0.978) |
| 200,000 tunnels | 9 | 188/179 for 27,924 |
| 2,000 routers | 4 | 212/217 (slowest 1,969, routes 277) and 103/101 (routes 310), over floors of 36 and 40 |
| Kdl, with 20,000 tunnels | 116 | A link 129/126 (routes 203), floor 38; a router 219/225 (routes 254), floor 43 |
| Cogentco | 16 | A link 107/105, floor 227; a router 193/192 (routes 253), floor 192 |
| 4,000 protected tunnels | 262 | Switches, less the delay: a conduit 36, a site 58, a router in the burst 27, a link in a wave 11. All tunnels: 45, 135 (slowest 682, routes 203), 73 (return 0.22), 34 (return 0.06) |
| The longest packet gap in six cuts | 222 | 34, 35, 178, 110, 205, 119 |
| Without link delay | 3 | Cold start 2,751; cuts 51, 57, 50; rounds 1,159 to 1,161 |

At `d77fc703`, with 27 s of steal, the packet gaps were 35, 33, 28, 34, 46 and 33. No packet was misdelivered in either run.
`router restart --all` took 47.8 s there, 334 ms for the median router and 572 for the slowest. No path changed, and none of 965 writes was lost.

## FRR and BIRD

`d77fc703`, by [the earlier method](peers.md), in the order Pomona, FRR, Pomona, BIRD, Pomona. The steal times were 0, 26, 2, 2 and 9 s. A peer's cell has its last SPF start and its last route change, and the smaller one counts.

| | Pomona | FRR | BIRD |
| --- | --- | --- | --- |
| Cold start, s | 2.37, 2.47, 2.95 | 30.9; 50.6 | 43.0; 43.0 |
| `conduit-162` | 50.2, 49.4, 55.8 | 528; 1,492 | 1,706; 1,621 |
| `conduit-182` | 46.6, 50.9, 49.6 | 520; 1,389 | 1,999; 1,925 |
| `conduit-190` | 54.6, 51.0, 52.8 | 1,123; 2,621 | 3,295; 2,317 |
| Bandwidth rounds, s | Nine, of 1.156 to 1.162 | 27.5 and 25.2, to the last LSP | |

A ratio of 20 needs 26 ms for the first two cuts. The flooding alone takes 25 to 33 ms, and the queries that make all 600 routers run an SPF take 21 to 28. In the run of `dd460e8b`, empty queries took 11 to 14.
The cold start would need 1.5 s, and its flooding ends after 1.7 to 2.1. Neither was profiled, so these misses have no computed limit.

## Comparisons of earlier commits

Each pair alternated. [The profile-guided build](cpu-time.md) and [small tunnels first](small-tunnels-first.md) have two more.

| | `ca65520a` | `96cb9b64` |
| --- | --- | --- |
| `-tight`, a quiet conduit | 66/64, 61/344 (slowest), 73/71 | 75/72, 81/74, 80/76 |
| `-tight`, in the burst | 130/218, 83/210, 94/106 (slowest, in each) | 93/112, 87/888 (slowest), 103/126 |
| 8 cores: the slower signaled cut | | 86, 87, 79 |

## Predictions of 0.1.0

`build/benchmark-bin/prediction_error WORKLOAD cut SRLG...` compares [`plan`](../docs/cli.md#what-if) with the simulator. On `pomona-600`,
the conduits 225, 227, 123 and 6 were cut one at a time. `plan` listed 48 tunnels, and called none of the four `exact`. Those 48 and 10 others stayed down (one run).

`RandomPredictions` in `tests/scenarios/steering/predictions_test.cc` compares predictions with random full networks of four to eight routers, with loads, constraints,
diverse pairs and down tunnels. With about 10,000 new seeds, from 200,000 and from 3,000,000:

| Answer | Given | Wrong |
| --- | --- | --- |
| `plan` is `exact`, for a cut with tunnels | 3,331 | 0 |
| `drain --dry-run` is `exact`, for a drain with tunnels | 6,722 | 0 |
| `config check` names no tunnel | 8,069 | 1, whose cause is fixed |
| `config check` names tunnels. Wrong if another one goes down | 1,984 | 0 |

`RandomDryRuns` in `tests/unit/cli/tunnel/dry_run_test.cc` does the same for `apply --dry-run`. Of 14,000 tables, 7 had a wrong row that was not listed as uncertain, and one of those causes is [open](dry-run-model.md#agreement-with-the-real-run).
A dry run of 40,000 rows takes 6 to 12 s of CPU time on `pomona-600`, and up to 80 s on `pomona-600-overloaded` (`dry_run_time WORKLOAD`, at `-O1`).

A prediction samples the possible timings, and fewer of them in a large network, so it can miss a rare one. On `pomona-600` it takes about 0.1 s of CPU time
for a cut, 1 s for a drain, and 3 to 12 s for a change.
