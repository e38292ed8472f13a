# Independent check of the measurements

The question: does the lab, the emulator or the report flatter a figure, and do the figures hold on other networks?
Unless a line says otherwise, figures are from commit `f1821c6`, `make build`, an idle machine of 32 virtual cores and
**one run each**. Runs on such machines differ by up to 30%.

## Reading the code

| Suspicion | Finding |
| --- | --- |
| Delay applied short | No. A frame's due time is read after the slice that made it, and the router gets it no earlier. Slack only adds delay |
| The receiver holds delayed frames | The write, the read and the decryption overlap the delay, and so does the wait for a CPU. That is worth about 20% of p99 ([event-loop.md](event-loop.md)). A real link would add the first three to its delay |
| A clock started late | No. It starts before the first cut command. Only the connections are opened earlier |
| A clock stopped early | An event is timestamped before its slice's frames are written. The external clock puts that at 0.1 ms of p99 |
| Tunnels left out | No. Missing tunnels count as 2 s, and so do those deleted during the cut. By definition, `weighted_p99` covers only restored tunnels, and the planner's tunnels are matched by count |
| A router learns from the lab | No. The core cannot see emulation, the cut marker ends in the transport, only the link ends get a command, and time 0 does not wait for plans |
| An inflated floor | No. A separate implementation gives 23.5 ms where the report gives 23.7 ms, on a slightly different set of tunnels |

No code was wrong. These do favor a figure, and [report.md](../docs/report.md) states them:

- **Replica sessions have no delay.** The default placement ignores geography. At fiber distance, the nearest majority of
  a router's replicas in `pomona-600` is a round trip of 10.0 ms away at the median, and 19.5 ms at p99. Every request
  and burst would pay that. Restoration would not.
- **A silent failure depends on the lease's phase.** The pause below was noticed after 662 ms and restored at 775 ms. Noticed
  after the full hold time, it would take about 915 ms, and miss hold time + 60 ms.
- A killed router's neighbors see its sockets close at once, like a loss of signal.
- `routes_converged_ms` includes no SPF. [peers.md](peers.md) has a figure that does.
- A request's latency starts when it is sent, not when it was due, and covers acknowledged requests only. Read it with
  `max_issue_lag_ms`, which reached 159 ms in a run with a burst, and with `failed`.

## External clock

```sh
benchmarks/external_check.py WORKLOAD --cut conduit-162 conduit-182   # pomona-600, events of the first 8 s
```

The script sends the cut itself, and timestamps the head-ends' events on arrival. Times are in ms.

| Cut | Tunnels | External p50, p99 | Routers' timestamps | Floor p99 | Least margin over a tunnel's floor |
| --- | --- | --- | --- | --- | --- |
| `conduit-162` | 2,937 | 53.2, 72.4 | 50.5, 72.3 | 23.5 | 6.4 |
| `conduit-182` | 2,855 | 63.7, 78.4 | 58.0, 78.3 | 23.5 | 13.3 |

No tunnel was missing. The lab's own cut of `conduit-162`, earlier in the same run and under churn, had a p99 of 84.2 ms.

## Idle

The same script, with 40,000 tunnels up: 1.62 and 1.58 cores in two windows of 10 s, against a target of 1.5. PSS was
4.75 MB on average, and 8.42 MB at most.

## Other networks and failures

Each workload comes from `pomona workload generate SOURCE --phases LIST`, without its last seconds of churn, and ran with
`pomona lab run`. `pomona-600` keeps its tunnels. Kdl and Cogentco are imported from the Topology Zoo, and the ring is
`topology ring --sites 150 --routers-per-site 4`. The quiet kill is `burst-kill` with `--burst-size 1`, and the pause is
the same with its events renamed. The three seeds come from the generator of `pomona-600`, which is not in this repository.

No run had a violation, a lost adjacency or a needless refusal. Each cut restored 100.0% of the planner's bandwidth, with
a metric ratio of at most 1.07.

| Network | Failure | Restored | p99, ms | Floor, ms | Ratio | Plan share | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pomona-600` | `conduit-162` | 3,205 | 84.2 | 23.7 | 3.6 | 0.95 | 4.7 |
| Seed 11 | First cut | 3,088 | 100.6 | 28.8 | 3.5 | 0.96 | 6.1 |
| Seed 12 | First cut | 4,311 | 167.7 | 27.5 | 6.1 | 0.98 | 7.3 |
| Seed 13 | First cut | 3,122 | 79.6 | 25.4 | 3.1 | 0.98 | 5.3 |
| `pomona-600` | `cut` | 3,740 | 112.9 | 24.8 | 4.6 | 0.87 | 6.4 |
| | `link-cut` | 1,119 | 97.8 | 24.6 | 4.0 | 0 | 5.1 |
| | `site-cut`, 34 links | 5,774 | 406.1 | 24.8 | 16.4 | 0.60 | 14.8 |
| | `burst-cut` | 4,074 | 274.6 | 24.8 | 11.1 | 0.97 | 16.2 |
| | Quiet kill | 1,959 | 124.3 | 23.5 | 5.3 | 0.24 | 6.7 |
| | `burst-kill` | 2,397 | 279.4 | 23.7 | 11.8 | 0.22 | 16.0 |
| | Pause | 2,378 | 775.1 | 23.7 | | 0.25 | 9.7 |
| Cogentco, 197 routers | `cut` | 3,218 | 253.6 | 226.6 | 1.12 | 0.78 | 3.9 |
| | Second `cut` | 3,108 | 256.1 | 227.7 | 1.12 | 0.80 | 3.8 |
| Kdl, 754 routers | `cut` | 5,393 | 378.6 | 38.8 | 9.8 | 0 | 11.5 |
| Ring, 600 routers | `cut` | 10,221 | 1,212.3 | 144.5 | 8.4 | 0.25 | 17.2 |

CPU time covers the report's window of 0.65 to 0.8 s (1.5 s for the pause), idle cost included. A cut during the burst
took 2.4 times its quiet figure, and a kill 2.2 times, against a target of 1.5. The ring's PSS was 9.9 MB.

| Burst of 5,000 | `duration_ms` | `send_ms` | Flood frames | Record copies | Failed |
| --- | --- | --- | --- | --- | --- |
| `burst-cut` | 463 | 189 | 22,580 | 807,456 | 143 |
| `burst-kill` | 451 | 179 | 23,918 | 875,742 | 165 |
| `skewed-burst` | 350 | 21 | 7,730 | 455,704 | 0 |

The error codes of the failed requests were not kept. Under churn, the p99 over the round trip was 20 to 22 ms on
`pomona-600` and two seeds, and 59 ms on the third, against a target of 10. Those runs have only about 100 requests each.

## The worst gap

The worst quiet failures are those that no plan covers: the site, Kdl and the ring. Their slowest 1% spent 281, 314 and
942 ms on retries, and each round of retries waits for saturated CPUs. The simulator, which charges no CPU time, gives 2.5
times the floor for Kdl and 1.7 for the ring. This gap is open.

A site is no SRLG, so it has no plan of its own. For long paths, the probable cause is `kMaxPlanPayloadBytes`: an inventory
holds only some hundreds of long routes, so the planner sees part of the demand, finds no contention, and sends no hints.
That is unconfirmed. With 800 KiB in place of 160, the simulation of Kdl had not finished after 150 s, against 107 s of CPU
before.
