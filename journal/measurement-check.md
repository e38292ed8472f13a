# Independent check of the measurements

The question: does the lab, the emulator or the report flatter a figure, and do the figures hold on other networks?
Figures are from commit `093ec9c`, `make build` and an idle machine of 32 virtual cores. No run was repeated or dropped.
[performance.md](../docs/performance.md) has the results; this entry has the findings and the workloads.

## Reading the code

The first check was at `f1821c6`. This one read the driver's timing and evaluation, the delay line, and the changes to the daemon's
event loop and transport since `ce5dbee`.

| Suspicion | Finding |
| --- | --- |
| Delay applied short | No. A frame's due time is read after the slice that made it, and the router gets it no earlier. Slack only adds delay |
| The receiver holds delayed frames | The write, the read and the decryption overlap the delay, and so does the wait for a CPU. That is worth about 20% of p99 ([event-loop.md](event-loop.md)). A real link would add the first three to its delay |
| A clock started late | Not for a cut: it starts before the first command. For a burst, see below |
| A clock stopped early | An event is timestamped before its slice's frames are written. The external clock puts that at 0.3 ms of p99 or less |
| Tunnels left out | Only under shortage; see below |
| A router learns from the lab | No. The core cannot see emulation, only the link ends get a command, and time 0 does not wait for plans |
| An inflated floor | No. A separate implementation gives 23.5 ms, where the reports give 23.5 to 23.7 ms |

No code departs from its definition in [report.md](../docs/report.md). These definitions and choices do favor a figure:

- **Under shortage, a tunnel that stays down costs the p99 nothing.** Missing tunnels count as 2 s only up to the planner's count. The routers
  now restore small tunnels first, about 2,100 where the planner restores 1,050, so that rule never applies on `-overloaded`. Only `restored_mbps`
  guards that figure. `weighted_p99` never counts a missing tunnel.
- **A burst's duration starts at its last request as sent.** All 5,000 are due at one instant, but the driver needed 156 to 245 ms to send them, and the routers work meanwhile. So
  performance.md also gives the time from the first request. The duration ends at the last acknowledgment, so it ignores requests that got 503.
- **The initial load is closed-loop.** A wave now waits until at most a twentieth of a wave is unanswered; before, it left after 1 s unless more than a whole wave was. On 4 cores
  the load therefore adapts to the routers, and only the burst is a test of open-loop overload. On `-overloaded`, where refusals take seconds, the load
  lasts 15 to 20 s, and the first cut may meet other reservations and older plans than with earlier commits. The baseline runs with its own driver.
- **The first cut of `-overloaded` is the easy one.** [restoration.md](restoration.md) was tuned on it, and its 12x holds. The second cut is at 34x. Its
  slowest 1% have no planned path, wait 300 ms, and then make 11 to 17 attempts.
- **Replica sessions have no delay.** At fiber distance, the nearest majority of a router's replicas in `pomona-600` is a round trip of
  10.0 ms away at the median, and 19.5 ms at p99. Every request and burst would pay that. Restoration would not.
- **A silent failure depends on the lease's phase.** The slowest tunnels noticed the pause below after 716 ms, and were restored at 809 ms. After
  the full hold time, it would take about 890 ms, and miss hold time + 60 ms.
- A killed router's neighbors see its sockets close at once, like a loss of signal.
- `routes_converged_ms` includes no SPF. [peers.md](peers.md) has a figure that does.
- A request's latency starts when it is sent, not when it was due, and covers acknowledged requests only.
- `pss_mb_per_router` is a mean. The largest router has 2.5 times as much.

### Late tunnels

Do the waits under shortage push tunnels past the window of 2 s, and so out of the p99? Hardly. After each run of `-overloaded`, the
head-ends' events (`GET /v1/events?kind=tunnel`) were read by a separate script, for the 4 s after each cut. Its times start at the first tunnel's loss.

| Cut | Up again between 2 and 4 s | Still down | p99 within 2 s, ms | p99 within 4 s, ms |
| --- | --- | --- | --- | --- |
| First | 4, 2, 4 | 277, 265, 282 | 318, 215, 317 | 341, 218, 325 |
| Second | 0, 1, 2 | 351, 338, 415 | 861, 735, 924 | 861, 747, 1,176 |

## External clock

```sh
benchmarks/external_check.py WORKLOAD --cut conduit-162 conduit-182   # pomona-600, events of the first 8 s
```

The script sends the cut itself, and timestamps the head-ends' events on arrival. Times are in ms.

| Cut | Tunnels | External p50, p99 | Routers' timestamps | Floor p99 | Least margin over a tunnel's floor |
| --- | --- | --- | --- | --- | --- |
| `conduit-162` | 2,940 | 62.1, 81.5 | 61.7, 81.2 | 23.5 | 9.2 |
| `conduit-182` | 2,843 | 56.6, 77.4 | 54.3, 77.3 | 23.5 | 11.6 |

No tunnel was missing. Streaming the events costs the routers CPU time. The lab's own cut of `conduit-162`, earlier in the same run and under
churn, had a p99 of 69.6 ms. After the first full run of `pomona-600`, an audit that shares no code with the product found 45,000 tunnels up and no violation.

## Other networks and failures

Each workload comes from `pomona workload generate SOURCE --phases LIST`, and ran once with `pomona lab run`. `pomona-600` keeps its
tunnels (`--keep-tunnels`). Kdl and Cogentco are imported from the Topology Zoo, and the ring is `topology ring --sites 150 --routers-per-site 4`. The quiet
kill is `burst-kill` with `--burst-size 1`, and the pause is the same with its events renamed. The three seeds come from the generator of
`pomona-600`, which is not in this repository. Events end at 5.3 s, or 7.3 s for the pause:

```sh
zcat -f FULL/events.jsonl* | jq -c 'select(.at_ms <= 5300)' > TRIMMED/events.jsonl
```

No run had a violation, a lost adjacency or a needless refusal. Each failure restored at least 99.8% of the planner's bandwidth, with
a metric ratio of at most 1.05.

| Network | Failure | Floor, ms | Plan share | CPU, s | `converged_ms` |
| --- | --- | --- | --- | --- | --- |
| Seed 21 | First cut | 25.2 | 0.95 | 4.5 | 2,313 |
| Seed 22 | First cut | 23.9 | 0.96 | 5.0 | 2,230 |
| Seed 23 | First cut | 25.0 | 0.96 | 4.2 | 2,769 |
| `pomona-600` | `cut` | 24.8 | 0.91 | 6.1 | 2,859 |
| | `link-cut` | 24.6 | 0 | 4.7 | 3,035 |
| | `site-cut`, 34 links | 24.7 | 0.97 | 8.9 | 3,046 |
| | `burst-cut` | 24.8 | 0.91 | 16.0 | 2,944 |
| | Quiet kill | 23.6 | 0.10 | 7.5 | 1,921 |
| | `burst-kill` | 23.8 | 0.02 | | 2,218 |
| | Pause | 23.6 | 0 | 10.4 | 2,788 |
| Cogentco, 197 routers | `cut` | 226.6 | 1 | 3.7 | 554 |
| Kdl, 754 routers | `cut` | 38.8 | 1 | 9.3 | 2,705 |
| Ring, 600 routers | `cut` | 144.5 | 0 | 17.5 | 2,226 |

CPU time covers the report's window of 0.65 to 0.8 s (1.5 s for the pause), idle cost included. The ring's mean PSS was 11.9 MB.

| Burst of 5,000 | `duration_ms` | `send_ms` | Flood frames | Record copies | Errors |
| --- | --- | --- | --- | --- | --- |
| `burst-cut` | 421 | 181 | 28,658 | 639,989 | 0 |
| `burst-kill` | 424 | 227 | 29,545 | 790,717 | 8 `timeout`, 5 `unavailable`, 1 `unreachable` |
| `skewed-burst` | 424 | 0 | 13,771 | 432,063 | 0 |

## Open gaps

- **The second cut of `-overloaded`**, as above.
- **The metric ratio of the second cut of `-tight`** was 1.15 in two of three runs. At `ce5dbee` it was at most 1.05. Those two runs also preempted 12 and 5
  tunnels, and the third none, so the plan for shortage is the probable cause. That is unconfirmed.
- **Databases need 2 to 3 s to become exact** in the runs that end soon after the initial load, and 0.3 to 0.5 s after the whole workload. Without plans, the short
  run needs 0.6 to 0.9 s. Probably planning trips the [overload control](overload.md), which defers bandwidth records: these runs count 9,000 to 58,000
  `overload_pauses` on 32 cores. That is unconfirmed too.
- **Failures without a plan**: the slowest 1% of the ring spend 912 ms on retries. Kdl has a plan and no retries, and 199 ms of signaling on saturated CPUs.
