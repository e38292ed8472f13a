# Measuring any failure at any moment

## The problem

The bundled workloads cut a conduit in a quiet network, the one case that the plans cover. The other cases were measured by hand, with two errors:

- The lab sent a command to each end of a cut, and timed restoration from the first. Under load the commands took up to 130 ms to apply.
  In the first full-size trial, the driver issued events up to 750 ms late during a burst, and a site's commands took 724 ms to be confirmed.
- A tunnel that a second failure hit was charged to the first, with the whole time between the two.

## One instant

The lab arms each end 700 ms ahead, with `at_unix_us`. The schedule lives in the transport. Its next time is an ordinary transport deadline,
so a router that sleeps to batch its inputs sleeps on, as it would with a real loss of signal waiting on a descriptor. That wait is the product's, and is measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| What if the arming fails, or the router restarts meanwhile? | The immediate command still follows, so the final state never depends on the arming. It costs each end one API call after the cut. `unarmed_failures` counts the misses | Skipping the command for armed ends: a repair that arrives late could then undo a later cut for good |
| What if the arming call arrives late? | The router refuses a time in the past | Applying it at once: after a pause it could follow the repair |
| A router's loss | A thread sends SIGKILL at the time. The neighbors are armed with a loss of signal, and set back once the process has exited | SIGKILL alone: the process needs a core to die, and closes its sockets last (the kill was confirmed after 26 to 39 ms at full size). Arming `signal` and `up` together: a neighbor could reconnect to the dying process |
| A site's loss | Each of its outer links is armed with the same time | |
| Ends on other hosts | Armed too, and later commands wait for the clock skew, or a lagging host's cut could follow an early repair | Not arming them, as at first: a command took up to 1 s to reach a saturated host |
| The history | An armed action is dated from its time, the replay waits for it, and an earlier action that is issued late is dated no later | |

## The matrix

- **A repeated failure is smaller.** Damping keeps tunnels off a link after repeated losses, and the busiest link, conduit, router and site overlap. The first version ran all four on one network.
  Now a link fails at most once on each network, which on `pomona-600` takes three networks for a moment. One cell takes about 33 s, of which 9 are the failure and its rest.
- **Bursts are deleted again**, so that every cell starts from the same load. A burst without a failure is the control for the guard on requests.
- **Two wrong guesses about the return guard.** Counting the tunnels on the repaired links gave 67% for a router of `pomona-60`, since paths of equal metric exist. Counting the affected
  tunnels with their old metric gave 50% for the busiest link of `pomona-600`, which by then carried 119% of its tunnels: others had taken the room. Either ratio now satisfies the guard.
- **The further element** of `after-repair` and `second-MS` was first the busiest conduit on the detours, which often was a lone link inside a site. Conduits with an SRLG now go first.
- **Limits.** The planner of a first failure does not know the second, so where both together cause a shortage, both rows show 2,000 ms (`conduit:second-5` on `pomona-60`).
  In a burst, the counters are read only after it ends, so its cost includes the whole burst, and routes have no value if it outlasts the failure.

## The baseline's figures

Commit `1624ed5`, built with `make build`: 600 real processes with default settings and seed 1, on otherwise idle virtual machines with 32 AMD EPYC cores and 128 GiB, on a shared host.
Each row has three runs of `benchmarks/failure_matrix.py --runs 1` with the row's `--moments` and `--kinds`. The rows come from three machines, whose steal time was 1 to 66 s
for a run of 90 to 250 s. The first run of the quiet `-tight` rows had 256 s, which may explain its 381 ms. No run broke a promise, had a needless refusal or an unarmed failure.
All 40,000 initial tunnels were admitted, except for 39,994 in one run of `-tight`'s router.

![The p99 restoration time of each failure](failure-matrix-baseline.png)

Times are in ms. The p99 columns list each run, the bandwidth is the worst run's, the guards are those that any run missed ([letters](../docs/report.md#the-failure-matrix)), and the rest are medians.
The cost covers 750 ms, and in a burst 0.75 to 3.8 s. `X+conduit` is the second failure.

| Workload | Moment | Element | p99 | By bandwidth | Tunnels | Floor | Bandwidth, % | Metric | Request delay | Routes | CPU s | 1,000 frames | 1,000 messages | Missed guards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | quiet | link | 68, 69, 73 | 69, 66, 70 | 1027 | 25 | 100 | 1.01 | -4 | 64 | 4.3 | 34 | 16 |  |
| 600 | quiet | conduit | 38, 55, 42 | 39, 55, 42 | 3791 | 25 | 100 | 1.03 | -3 | 77 | 5.1 | 40 | 52 |  |
| 600 | quiet | router | 151, 139, 154 | 157, 131, 151 | 2364 | 24 | 100 | 1.02 | -6 | 77 | 7.2 | 50 | 44 | U |
| 600 | quiet | site | 1010, 892, 964 | 981, 893, 995 | 5407 | 25 | 100 | 1.02 | 159 | 131 | 13.5 | 86 | 158 | SQ |
| 600 | after-repair | link | 32, 36, 32 | 32, 34, 31 | 299 | 25 | 100 | 1.03 | 23 | 63 | 5.6 | 46 | 28 |  |
| 600 | after-repair | conduit | 78, 75, 81 | 78, 75, 81 | 4918 | 24 | 100 | 1.20 | -8 | 79 | 8.6 | 65 | 115 | M |
| 600 | after-return | router | 142, 136, 159 | 133, 145, 139 | 2485 | 24 | 100 | 1.02 | 23 | 79 | 7.2 | 52 | 46 | U |
| 600 | after-return | site | 905, 1044, 1029 | 964, 1022, 1037 | 5299 | 25 | 100 | 1.03 | 88 | 125 | 12.4 | 82 | 146 | SQ |
| 600 | burst-20 | link | 478, 319, 346 | 543, 415, 507 | 1013 | 25 | 100 | 1.02 | 152 | 90 | 12.1 | 80 | 100 | SQ |
| 600 | burst-20 | conduit | 978, 660, 902 | 1011, 638, 948 | 3760 | 25 | 100 | 1.04 | 1364 | 137 | 34.0 | 146 | 148 | Q |
| 600 | burst-20 | router | 967, 617, 1278 | 918, 832, 1233 | 2364 | 24 | 100 | 1.03 | 372 | 134 | 44.7 | 171 | 133 | SQ |
| 600 | burst-20 | site | 2000, 1365, 1374 | 2000, 1354, 1369 | 5411 | 25 | 97.7 | 1.06 | 1804 | - | 86.4 | 364 | 313 | BSQ |
| 600 | burst-100 | link | 296, 317, 306 | 322, 337, 398 | 1037 | 25 | 100 | 1.02 | 143 | 96 | 13.1 | 84 | 98 |  |
| 600 | burst-100 | conduit | 872, 975, 855 | 898, 965, 855 | 3808 | 25 | 99.9 | 1.04 | 725 | 139 | 18.9 | 120 | 152 | Q |
| 600 | burst-100 | router | 1033, 1076, 958 | 1133, 1076, 934 | 2386 | 24 | 100 | 1.02 | 3000 | - | 74.1 | 299 | 164 | SQU |
| 600 | burst-100 | site | 1415, 1360, 1406 | 1433, 1400, 1460 | 5493 | 25 | 99.8 | 1.06 | 3086 | - | 86.6 | 366 | 309 | SQ |
| 600 | wave | link | 164, 180, 125 | 164, 177, 126 | 1054 | 25 | 100 | 1.01 | 126 | 72 | 19.9 | 88 | 56 | Q |
| 600 | wave | conduit | 92, 80, 77 | 92, 128, 83 | 3820 | 25 | 100 | 1.04 | 78 | 88 | 17.0 | 90 | 89 |  |
| 600 | wave | router | 864, 459, 483 | 568, 353, 486 | 2376 | 24 | 100 | 1.01 | 259 | 99 | 20.0 | 99 | 83 | SQU |
| 600 | wave | site | 1166, 1585, 1648 | 1230, 1568, 1632 | 5423 | 25 | 100 | 1.03 | 583 | 213 | 21.7 | 121 | 172 | SQR |
| 600 | second-50 | link | 144, 142, 151 | 160, 135, 151 | 1050 | 25 | 100 | 1.01 | -10 | - | 7.5 | 57 | 53 |  |
| 600 | second-50 | link+conduit | 433, 433, 430 | 435, 433, 432 | 1806 | 27 | 100 | 1.03 | -10 | 84 | 7.5 | 57 | 53 |  |
| 600 | second-50 | conduit | 38, 42, 44 | 38, 42, 45 | 3801 | 25 | 100 | 1.03 | 13 | - | 12.7 | 84 | 142 |  |
| 600 | second-50 | conduit+conduit | 633, 634, 656 | 789, 771, 655 | 2974 | 25 | 100 | 1.03 | 13 | 98 | 12.7 | 84 | 142 | S |
| 600 | quiet | random-link | 20, 21, 21 | 19, 20, 21 | 145 | 28 | 100 | 1.00 | -10 | 66 | 2.7 | 26 | 1 |  |
| 600 | quiet | random-conduit | 10, 11, 11 | 10, 11, 10 | 179 | 20 | 100 | 1.01 | -6 | 72 | 2.8 | 27 | 2 |  |
| 600 | quiet | random-router | 24, 20, 21 | 27, 23, 22 | 511 | 30 | 100 | 1.01 | -7 | 81 | 3.3 | 29 | 7 |  |
| 600 | quiet | random-site | 128, 128, 115 | 136, 138, 115 | 1917 | 27 | 100 | 1.02 | 39 | 88 | 6.6 | 47 | 56 |  |
| 600-tight | quiet | link | 151, 83, 98 | 226, 137, 111 | 879 | 28 | 100 | 1.03 | -129 | 68 | 6.8 | 36 | 15 |  |
| 600-tight | quiet | conduit | 381, 96, 98 | 428, 98, 92 | 4162 | 28 | 100 | 1.12 | -115 | 84 | 9.0 | 54 | 82 | S |
| 600-tight | quiet | router | 304, 300, 288 | 479, 401, 381 | 2478 | 27 | 100.4 | 1.06 | -176 | 92 | 11.3 | 76 | 75 |  |
| 600-tight | quiet | site | 1374, 1750, 1577 | 1423, 2000, 2000 | 3119 | 27 | 98.1 | 1.04 | -43 | 149 | 18.1 | 115 | 166 | B |
| 600-tight | burst-100 | conduit | 2000, 2000, 2000 | 2000, 2000, 2000 | 4105 | 28 | 71.8 | 1.12 | - | - | 110.4 | 544 | 515 | BS |

- **Arming made the figures no better.** A conduit 100 ms into a burst takes 855 to 975 ms, so that time is the routers', and not the delay of the lab's commands.
- **A router or a site in a burst costs 42 to 89 CPU s**, against 7 and 14 when quiet, and delays requests by up to 3 s.
- **No restored path gets shorter while the failure lasts.** In the quiet rows, the metric ratio after 10 s equals the first one to three decimals.
- **`link:after-repair` is a small failure.** The preceding cut moves 70% of the link's tunnels off it, and they are not back after 1 s. A commit that returns them sooner faces a larger failure: compare the tunnel counts.
- **On `-tight`, the request delay is negative**, so its reference, the p99 of the undisturbed churn, is too lenient there.
- **Not measured:** the other two kinds of each `after-` moment, `second-5` (one trial of a conduit at `815a6f4`: 620 ms, and 766 for the second), `second-500`, second failures after a router or a site,
  random elements outside `quiet`, and the other moments of `-tight`. The rows of `-tight` and the random ones ran without the 10 s failure, and `-tight`'s burst without its control.

## The restructured core against the baseline

`111bdde` has the new scheduler and the forwarding table. It alternated with the baseline on one machine; the baseline's runs are those above. p99 in ms, for each run.

| `pomona-600` | `1624ed5` | `111bdde` |
| --- | --- | --- |
| Quiet: link | 68, 69, 73 | 60, 70, 66 |
| Conduit | 38, 55, 42 | 40, 54, 41 |
| Router | 151, 139, 154 | 136, 145, 138 |
| Site | 1,010, 892, 964 | 584, 708, 681 |
| 100 ms into a burst: link | 296, 317, 306 | 274, 402, 383 |
| Conduit | 872, 975, 855 | 557, 713, 592 |
| A burst without a failure, `duration_ms` | 204, 273, 396 | 382, 352, 402 |
| CPU time of the whole command, s | 1,910, 2,008, 2,021 | 1,944, 2,026, 2,074 |
| Mean PSS, MB | 5.5 to 5.9 | 5.9 to 6.3 |

A site and a conduit in the burst are about 30% faster, and memory is 8% higher. The burst alone and the link in it may be slower, but their ranges overlap. The runs do not say which change caused what.
