# Comparison with FRR and BIRD

The goal: a tenth of the faster peer's time for a cold start, a cut and a bandwidth round, on `pomona-600` without
link delay, side by side on one machine.

## Method

All runs followed one another on one otherwise idle virtual machine with 32 cores (AMD EPYC), in this order: Pomona twice,
FRR, BIRD, Pomona twice, FRR without rounds. Pomona was commit `06f81fb`.

```sh
benchmarks/convergence.py workloads/pomona-600 --runs 2 --cut conduit-162 conduit-182 conduit-190
```

- **Cold start** is the whole of `lab up`: configurations, processes, TLS, new databases, replicas, and agreement.
- **A cut** is a loss of signal, timed from before the first command. A router computes routes only on request, so the
  figure is a sum: the time until the last router has installed the last record, and the time that all 600 then need to
  answer simultaneous queries for one destination, each of which runs a complete SPF. That is still an upper bound:
  the client needs 11 to 23 ms for 600 empty queries. `pomona check --wait` then audits every route.
- **A bandwidth round** changes the load of all 4,800 directions just after a pacing tick, which is the worst phase. It
  ends when the last database changes. The digests must agree, and one database is compared with the loads.

The peers ran in network namespaces joined by veth pairs, under a harness that is not in this repository.

- FRR 8.4.4 `isisd`: level 2, TE, LSP generation 1 s (5 s for the cold start), SPF delays of 300, 500 and 1,000 ms, the
  best of three settings for cuts (1,000, 2,000 and 2,000 ms otherwise).
- BIRD 2.0.12 OSPFv2: point-to-point, the minimum tick of 1 s. It has no traffic engineering.

A peer's figure is the smaller of its last SPF start and its last kernel route change; for a round, the last LSP installed.

## Results

The ratio is the best run of the faster peer over Pomona's median.

| | Pomona, each run | FRR | BIRD | Ratio |
| --- | --- | --- | --- | --- |
| Cold start, s | 2.6, 2.1, 4.2, 2.3 | 38.1, 35.4 | 51.7 | 14 |
| Cut of `conduit-162`, ms | 59, 48, 149, 53 | 1,091, 1,073 | 2,118 | 19 |
| Cut of `conduit-182`, ms | 53, 59, 116, 99 | 530, 517 | 1,350 | **6.5** |
| Cut of `conduit-190`, ms | 55, 62, 73, 114 | 1,170, 1,191 | 3,184 | 17 |
| ... the flooding alone, all three cuts, ms | 26 to 94; median 33 | 319 to 698 | | |
| Bandwidth round, s | 1.11 to 1.14, in 12 rounds | 27.4, 24.6 | | 22 |
| ... frames or packets | 2,462 to 3,751 | 3.4 and 3.2 million | | |
| ... CPU, s | 6.1 to 9.7, with 2 s of idle cost | 697, 709, above idle | | |

The cold start, the round and two cuts meet the goal. **`conduit-182` misses it**: FRR finishes that cut within its first SPF
delay, and Pomona's two better runs are 9.7 and 8.7 times faster. During Pomona's third and fourth runs the virtual cores waited
159 s for the host's, against 8 s during the first two, and BIRD's run had 110 s of such waiting. One second of a round is the wait for the
pacing tick.

## Earlier attempts

- Querying all routes instead of one gave 149 to 230 ms, 3.5 to 5 times faster than FRR. Most of that was the JSON of 600 tables.
- With one destination, `http.client` still needed 21 to 26 ms to encode the requests. The benchmark now sends prepared bytes.
- SPF was not made faster. Over an empty query it adds 8 to 12 ms in the undisturbed runs.

## How the comparison is uneven

For Pomona:

- The peers install kernel routes, and 600 of them share one kernel's RTNL lock. Pomona installs none.
- The peers run SPF after every change. Pomona ran it once in each measurement.
- The peers' times are largely their timers, which are built for a router with its own CPU and a slow control plane.
- A round changes the load field of Pomona's bandwidth record, and the unreserved bandwidth in FRR. No tunnel is up.

For the peers:

- FRR's time ends when its last SPF starts, and Pomona's after its last SPF has ended.
- Their cold start excludes process creation and `zebra`. They use no TLS, sync nothing to disk and admit no tunnels.
- Their hold time was 300 s, and Pomona's 800 ms. Idle, BIRD used 0.55 cores in all and 1.5 MiB a router, and FRR 2.7 cores and
  16 MiB with `zebra`. [Pomona's figures](../docs/performance.md) include 40,000 tunnels.
