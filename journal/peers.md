# Comparison with FRR and BIRD

The goal: a tenth of the faster peer's time for a cold start, a cut and a bandwidth round, on `pomona-600` without
link delay, side by side on one machine. **The side-by-side run was not completed.** The three columns below come from
three machines of 32 virtual cores.

## Method

```sh
benchmarks/convergence.py workloads/pomona-600 --runs 1 --cut conduit-162 conduit-182 conduit-190
```

- **Cold start** is the whole of `lab up`: configurations, processes, TLS, new databases, replicas, and agreement.
- **A cut** is a loss of signal, timed from before the first command. A router computes routes only on request, so there
  are two figures: until the last router has installed the last record, and that plus the time that all 600 need to
  begin their replies to simultaneous route queries. The second is an upper bound: it includes the Python client and the
  JSON encoding. `pomona check --wait` then audits every route.
- **A bandwidth round** changes the load of all 4,800 directions just after a pacing tick, which is the worst phase. It
  ends when the last database changes. The digests must agree, and one database is compared with the loads.

The peers ran in network namespaces joined by veth pairs, under a harness that is not in this repository.

- FRR 8.4.4 `isisd`: level 2, TE, LSP generation 1 s (5 s for the cold start), SPF delays of 300, 500 and 1,000 ms, the
  best of three settings for cuts (1,000, 2,000 and 2,000 ms otherwise).
- BIRD 2.0.12 OSPFv2: point-to-point, the minimum tick of 1 s. It has no traffic engineering.

A peer's figure is the smaller of its last SPF start and its last kernel route change; for a round, the last LSP installed.

## Results

| | Pomona | FRR | BIRD | Faster peer over Pomona |
| --- | --- | --- | --- | --- |
| Source | `2385d51`, one run, on a machine that other jobs kept 95% busy | Earlier measurement, better of two runs | One run, idle machine | |
| Cold start, s | 1.91 | 31 | 48.3 | 16 |
| Cut of `conduit-162`, ms | 37; with SPF 149 | 530 | 1,770 | 14; 3.6 |
| Cut of `conduit-182`, ms | 47; with SPF 150 | 530 | 1,685 | 11; 3.5 |
| Cut of `conduit-190`, ms | 46; with SPF 230 | 1,190 | 2,450 (earlier measurement) | 26; 5.2 |
| Bandwidth round, s | 1.14, 1.14, 1.16 | 23.1 | | 20 |
| ... frames or packets | 2,714 to 3,262 | 3.04 million | | |
| ... CPU, s | 5.4 to 6.4, with 2 s of idle cost | 559, above idle | | |

The cold start and the round meet the goal. For a cut, only the flooding does: with the bound on SPF, it is a miss. One
second of a round is the wait for the pacing tick.

A run of Pomona on BIRD's machine timed out in its second repetition, and a filter on its output dropped the figures. A
repetition takes about 55 s. FRR needs six minutes, and was not run again.

## How the comparison is uneven

For Pomona:

- The peers install kernel routes, and 600 of them share one kernel's RTNL lock. Pomona installs none.
- The peers run SPF after every change. Pomona ran it once in each measurement.
- The peers' times are largely their timers, which are built for a router with its own CPU and a slow control plane.
- A round changes the load field of Pomona's bandwidth record, and the unreserved bandwidth in FRR. No tunnel is up.

For the peers:

- Pomona's machine was saturated by other jobs.
- FRR's time ends when its last SPF starts, and Pomona's second figure after its last SPF has ended.
- Their cold start excludes process creation and `zebra`. They use no TLS, sync nothing to disk and admit no tunnels.
- Their hold time was 300 s, and Pomona's 800 ms. Idle, BIRD used 0.42 cores in all and 1.5 MiB a router, and Pomona
  [1.6 cores and 4.75 MB](measurement-check.md#idle) with 40,000 tunnels.
