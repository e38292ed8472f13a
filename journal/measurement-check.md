# Independent check of the measurements

The question: does the lab, the emulator or the report flatter a figure, and do the figures hold on other networks?
Figures are from commit `ca10a66`, built as `make build` does, on a virtual machine of 32 cores. No run was dropped.
[performance.md](../docs/performance.md) has the results; this entry has the findings and the workloads.

## Reading the code

Earlier checks at `f1821c6` and `093ec9c` read the driver's timing and evaluation, the delay line, and the daemon's event loop and transport.
This one read the changes to the driver, the client, the transport and the overload control from `aaf04df` to `5fc297d`.

| Suspicion | Finding |
| --- | --- |
| Delay applied short | No. A frame's due time is read after the slice that made it, and the router gets it no earlier. Slack only adds delay |
| The receiver holds delayed frames | The write, the read and the decryption overlap the delay, and so does the wait for a CPU. That is worth about 20% of p99 ([event-loop.md](event-loop.md)). A real link would add the first three to its delay |
| A clock started late | Not for a cut: it starts before the first command. For a burst, see below |
| A clock stopped early | An event is timestamped before its slice's frames are written. The external clock puts that at 0.1 ms of p99 |
| Tunnels left out | Only under shortage; see below |
| A router learns from the lab | No. The core cannot see emulation, only the link ends get a command, and time 0 does not wait for plans |
| An inflated floor | No. A separate implementation gives 23.7 and 23.8 ms, where the reports give 23.5 to 23.8 ms |
| The urgent mark skips the delay | No. `SIGURG` ends a sleep when the notice is written, but the router gets the frame at its due time |
| Retries hide failures | Only the initial load repeats a request, and `initial.retries` counts that. A burst and the churn do not |
| The driver subtracts its own delay | Only from P2's deadline, and only a lower bound from the kernel. No latency in the report loses it |

No code departs from its definition in [report.md](../docs/report.md). These definitions and choices do favor a figure:

- **Under shortage, a tunnel that stays down costs the p99 nothing.** Missing tunnels count as 2 s only up to the planner's count. The routers
  now restore small tunnels first, about 2,100 where the planner restores 1,000, so that rule never applies on `-overloaded`. Only `restored_mbps`
  guards that figure. `weighted_p99` never counts a missing tunnel.
- **A burst's duration starts at its last request as sent.** All 5,000 are due at one instant, but the driver needed 107 to 227 ms to send them, and the routers work meanwhile. So
  performance.md also gives the time from the first request. The duration ends at the last acknowledgment, so it ignores requests that got 503.
- **The initial load is closed-loop.** A wave waits for 95% of the previous one, shrinks after 503s, and a request is sent up to five times. On 4 cores
  the load therefore adapts to the routers, and only the burst is a test of open-loop overload. The baseline runs with its own driver.
- **On 4 cores, P2's deadline holds at the socket.** The driver saw answers after 8.2 and 7.7 s. It also fetches events only every 3 s during the initial load, which
  leaves the routers more CPU time than they had at `093ec9c`.
- **P4's deadline applies to the start of a sweep of queries.** Databases that come to agree during a slow sweep pass. `settled_ms` would show that after the last event, and was at most 2.9 s on 4 cores.
- **Routers on one machine share a signal.** The overload control reads the machine's run queue. That tells a router nothing about the network, and routers on separate machines would not need it.
- **The first cut of `-overloaded` is the easy one.** [restoration.md](restoration.md) was tuned on it. The slowest 1% of the second cut make 11 to 15 attempts.
- **Replica sessions have no delay.** At fiber distance, the nearest majority of a router's replicas in `pomona-600` is a round trip of
  10.0 ms away at the median, and 19.5 ms at p99. Every request and burst would pay that. Restoration would not.
- **A silent failure depends on the lease's phase.** The slowest tunnels noticed the second pause below after 727 ms, and were restored at 807 ms. After
  the full hold time, it would take about 880 ms, and miss hold time + 60 ms.
- A killed router's neighbors see its sockets close at once, like a loss of signal.
- `routes_converged_ms` includes no SPF. [peers.md](peers.md) has a figure that does.
- A request's latency starts when it is sent, not when it was due, and covers acknowledged requests only.
- `pss_mb_per_router` is a mean. The largest router has 2.5 times as much.

### Late tunnels

Do the waits under shortage push tunnels past the window of 2 s, and so out of the p99? Up to 10 tunnels of a cut, which would raise its p99 by up to 117 ms. After each run of `-overloaded`, the
head-ends' events (`GET /v1/events?kind=tunnel`) were read by a separate script, for the 4 s after each cut. Its times start at the first tunnel's loss.

| Cut | Up again between 2 and 4 s | Still down | p99 within 2 s, ms | p99 within 4 s, ms |
| --- | --- | --- | --- | --- |
| First | 4, 2, 4 | 300, 284, 286 | 176, 365, 213 | 211, 365, 330 |
| Second | 0, 6, 10 | 464, 208, 250 | 897, 1,474, 1,559 | 897, 1,533, 1,642 |

## External clock

```sh
benchmarks/external_check.py WORKLOAD --cut conduit-162 conduit-182   # pomona-600, events of the first 8 s
```

The script sends the cut itself, and timestamps the head-ends' events on arrival. Times are in ms.

| Cut | Tunnels | External p50, p99 | Routers' timestamps | Floor p99 | Least margin over a tunnel's floor |
| --- | --- | --- | --- | --- | --- |
| `conduit-162` | 3,001 | 47.2, 65.0 | 46.8, 64.9 | 23.7 | 5.8 |
| `conduit-182` | 2,886 | 48.1, 62.4 | 44.9, 62.3 | 23.8 | 9.5 |

No tunnel was missing. Streaming the events costs the routers CPU time. The lab's own cut of `conduit-162`, earlier in the same run and under
churn, had a p99 of 64.3 ms. After the first full run of `pomona-600`, an audit that shares no code with the product found 45,000 tunnels up and no violation.

## Other networks and failures

Each workload comes from `pomona workload generate SOURCE --phases LIST`, and ran with `pomona lab run`. `pomona-600` keeps its
tunnels (`--keep-tunnels`). Kdl and Cogentco are imported from the Topology Zoo, and the ring is `topology ring --sites 150 --routers-per-site 4`. The quiet
kill is `burst-kill` with `--burst-size 1`, and the pause is the same with its events renamed. The three seeds come from the generator of
`pomona-600`, which is not in this repository. Events end at 5.3 s, or 7.3 s for the pause:

```sh
zcat -f FULL/events.jsonl* | jq -c 'select(.at_ms <= 5300)' > TRIMMED/events.jsonl
```

## Every run

In the order of their end times. The host's load changed by the minute, so the first set of `pomona-600` and most single runs were repeated; the decision to repeat followed the
first results. Until 13:44, a build and then a test suite ran on two other cores. From 14:07 to 14:09, the simulation of the first cut (1.14x) used one core. The run with the external clock ended at 13:57.
No run had a violation, a lost adjacency or a needless refusal. A p99 of 2,000 means that over 1% of the tunnels were not restored within 2 s.

| End | Run | Steal time, s | p99 of each failure, ms | Plan share | Burst's `duration_ms` | `converged_ms` |
| --- | --- | --- | --- | --- | --- | --- |
| 13:32 | `pomona-600`, baseline | 68.7 | 155; 129; 808 | 0.77; 0.97; 1.00 | 872 | 735 |
| 13:33 | `pomona-600` | 2.1 | 88; 84; 852 | 1.00; 0.99; 0.98 | 305 | 285 |
| 13:34 | `pomona-600`, baseline | 24.0 | 114; 105; 846 | 0.99; 0.98; 0.97 | 856 | 759 |
| 13:36 | `pomona-600` | 147.6 | 117; 93; 1,002 | 1.00; 1.00; 0.92 | 387 | 1,058 |
| 13:37 | `pomona-600`, baseline | 154.3 | 225; 196; 919 | 0.79; 0.93; 0.94 | 971 | 1,035 |
| 13:38 | `pomona-600` | 113.9 | 99; 96; 872 | 1.00; 1.00; 0.99 | 369 | 784 |
| 13:39 | `cut` | 47.0 | 262 | 0.00 | | 598 |
| 13:39 | `burst-cut` | 38.5 | 542 | 0.95 | 780 | 257 |
| 13:39 | `kill` | 33.8 | 135 | 0.05 | | 678 |
| 13:40 | `burst-kill` | 29.4 | 494 | 0.11 | 590 | 392 |
| 13:40 | `pause` | 33.8 | 911 | 0.00 | | 1,139 |
| 13:41 | Conventional policy | 37.3 | 2,000 | 0.00 | | 118 |
| 13:41 | `site-cut` | 26.7 | 255 | 0.99 | | 621 |
| 13:42 | `link-cut` | 24.0 | 111 | 0.00 | | 505 |
| 13:42 | Seed 21 | 17.9 | 111 | 1.00 | | 499 |
| 13:43 | Seed 22 | 23.4 | 112 | 1.00 | | 454 |
| 13:43 | Seed 23 | 20.0 | 153 | 0.67 | | 528 |
| 13:43 | `skewed-burst` | 20.0 | | | 557 | 519 |
| 13:44 | Kdl | 18.9 | 359 | 1.00 | | 1,123 |
| 13:44 | Cogentco | 5.9 | 270 | 1.00 | | 1,130 |
| 13:45 | `ring` | 11.7 | 2,000 | 0.00 | | 1,483 |
| 13:46 | `burst` on 4 cores | 0.3 | | | 5,088 | 2,035 |
| 13:48 | `burst` on 4 cores | 0.7 | | | 5,011 | 3,006 |
| 13:50 | `burst` on 4 cores | 0.5 | | | 5,069 | 3,029 |
| 13:51 | `pomona-600`, baseline | 15.7 | 120; 112; 947 | 0.87; 0.94; 0.91 | 576 | 478 |
| 13:52 | `pomona-600` | 7.7 | 89; 83; 885 | 1.00; 1.00; 0.87 | 261 | 624 |
| 13:53 | `pomona-600`, baseline | 0.6 | 83; 85; 727 | 0.93; 0.93; 0.96 | 465 | 710 |
| 13:54 | `pomona-600` | 0.4 | 62; 57; 847 | 1.00; 1.00; 0.89 | 257 | 456 |
| 13:55 | `pomona-600`, baseline | 2.5 | 71; 81; 920 | 0.98; 0.99; 0.93 | 874 | 875 |
| 13:56 | `pomona-600` | 0.6 | 61; 53; 801 | 0.98; 1.00; 0.88 | 230 | 212 |
| 13:58 | `-tight` | 2.8 | 117; 113 | 1.00; 1.00 | | 536 |
| 13:58 | `-overloaded` | 2.4 | 177; 898 | 0.99; 0.97 | | 948 |
| 13:59 | `-tight` | 24.6 | 105; 146 | 1.00; 1.00 | | 479 |
| 14:00 | `-overloaded` | 56.3 | 366; 1,478 | 0.98; 0.66 | | 240 |
| 14:00 | `-tight` | 29.2 | 159; 151 | 1.00; 0.99 | | 469 |
| 14:01 | `-overloaded` | 33.1 | 214; 1,560 | 0.99; 0.65 | | 195 |
| 14:02 | `cut` | 3.1 | 101 | 0.99 | | 675 |
| 14:02 | `cut`, at `093ec9c` | 63.6 | 121 | 0.88 | | 3,059 |
| 14:03 | `burst-cut` | 18.3 | 262 | 0.98 | 483 | 275 |
| 14:03 | `kill` | 58.6 | 122 | 0.02 | | 623 |
| 14:03 | `burst-kill` | 9.8 | 425 | 0.00 | 524 | 684 |
| 14:04 | `pause` | 1.4 | 807 | 0.00 | | 388 |
| 14:04 | `ring` | 4.3 | 2,000 | 0.00 | | 1,126 |
| 14:05 | `ring`, at `093ec9c` | 4.6 | 2,000 | 0.00 | | 2,146 |
| 14:06 | `cut` | 12.4 | 107 | 0.99 | | 718 |
| 14:06 | Conventional policy | 23.8 | 2,000 | 0.00 | | 931 |
| 14:07 | Conventional policy | 37.6 | 2,000 | 0.00 | | 559 |
| 14:07 | `site-cut` | 31.1 | 271 | 0.98 | | 670 |
| 14:07 | `link-cut` | 1.5 | 89 | 0.00 | | 674 |
| 14:08 | Seed 21 | 2.1 | 88 | 0.99 | | 495 |
| 14:08 | Seed 22 | 20.4 | 109 | 1.00 | | 674 |
| 14:09 | Seed 23 | 0.9 | 90 | 0.98 | | 686 |
| 14:09 | `skewed-burst` | 1.4 | | | 403 | 386 |
| 14:09 | Kdl | 2.1 | 286 | 1.00 | | 798 |

In the two runs of `burst-kill`, 15 and 9 requests failed, and the second also refused 4. The ring's mean PSS was 12 MB.

At `093ec9c`, on an idle machine, the first cut of `pomona-600` took 72, 75 and 87 ms, and the baseline's 99, 89 and 107. The baseline's own range here, 71 to 225 ms, is
wider than any difference between those commits, so these runs do not show that restoration became faster or slower.

## Open gaps

- **The second cut of `-overloaded`** is at 35x in the run with little steal time, and at 58x and 61x in the others, where only two thirds of the tunnels followed a plan.
- **A cut soon after an overload may find no plan**, as in the first run of `cut` and of seed 23. Probably the 2 s for which a router stays overloaded delay planning. That is unconfirmed.
- **The ring misses the window of 2 s** for 2 to 3% of its bandwidth. So does `093ec9c` now, which had a p99 of 1,134 ms in its earlier run.
- **A whole site** is at 10x to 11x with about 30 s of steal time, against 8.1x in one run of `093ec9c` on an idle machine.
- **A kill during the burst** takes 3.5 times as long as one without it, against 2.2 times in one run of `093ec9c`.

Two gaps of `093ec9c` are closed: the metric ratio of `-tight` was 1.15, and databases needed 2 to 3 s in short runs, as they still do with that commit.
