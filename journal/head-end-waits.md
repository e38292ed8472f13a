# The head-end's waits, and the paths after a repair

## Problem

With little spare capacity, the last verdict of a burst with a cut took 6 s, and nobody had traced it. Tunnels without a planned bypass
waited 300 ms. Repaired paths kept their length until some link returned, and then every head-end reviewed every tunnel.

## Method

A simulation of `pomona-600-tight` took over 9 minutes, nearly all of it planning. So the traces come from networks of 160 routers and 10,000 tunnels of the same generator,
with a planned capacity of 0.88, 0.75 and 0.55 times the load, and no CPU cost. A temporary line printed each state of each setup. Each figure is one run.

## What the traces showed

| Finding | Time lost | Change |
| --- | --- | --- |
| A request waited for bandwidth records before it preempted or was refused, although it then asked the owners anyway | 1.5 s and 2 s | 150 ms and four round trips across the network, and twice that. The long waits stay where the replies prove nothing |
| A cut hit a request between its Resv and its commit. The routers repaired its LSP, and the head-end discarded the repair. The request then found no path, got 503, and was repeated 1 s later | 3.3 s in all | The head-end accepts the repair |
| Each refusal revealed another full link, yet the seventh started the backoff | Up to 250 ms of one restoration's 450 | Such a refusal does not count, up to 16 |
| A detoured Path that failed later did not name the link that had caused the detour, so the next attempt repeated both | Three to four attempts | The head-end infers that link from the recorded route |
| Feedback replaced a ledger report, and the second query had to wait for the interval between queries | 50 ms | A restoration asks again at once |
| Requests that the cut had hit retried at once, and took the detours of saved tunnels | For good | They waited until 120 ms after the failure. The [repair window](repair-precedence.md), which holds every request, has replaced that rule |
| A tunnel for which the plan had no capacity waited for records | 300 ms | It waits only until the planned Paths have passed |

A request that is behind a cut of full links needs no record: the owners of that cut answer for every path. Under `max_hops` or `max_delay_us`, the full links may form no cut,
and only 32 of them are asked, so those requests keep the long waits. The short wait is not zero, because a failing Path of another head-end holds bandwidth for a round trip.

## Gains

A conduit's cut 20 ms into a burst of 1,250, with a capacity of 0.88:

| | Last acknowledgment, ms | Last refusal, ms | Bandwidth restored | `bandwidth_restored_ms` | Metric ratio; after 10 s |
| --- | --- | --- | --- | --- | --- |
| Before | 3,277 | 2,024 | 96.3% | Never | 1.046; 1.046 |
| Short waits, no backoff, cleanup | 289 | 534 | 94.6% | Never | 1.041; 1.008 |
| And requests yield for 120 ms | 353 | 537 | 97.3% | 290 | 1.041; 1.013 |

With 0.75, the last refusal went from 2,020 to 868 ms, and the restored bandwidth from 88.8 to 93.3%. No run had a needless refusal.
Without a cut and without plans, that burst took 279 ms before, and 58 ms with all later changes, among them the repair window and the shorter waits at full links.

One case still exceeds 1 s. A request whose LSP is lost for good between its Resv and its commit is saved and down, and gets 503 after about 750 ms. The driver repeats it 1 s later.
Withdrawing the entry would allow a 409, but the list of changes would then show a tunnel that never existed.

## Real processes

`pomona-600-tight`, a conduit 20 ms into the burst, on 16 cores that builds shared, one run each. With crankback and the repair window, 99.6 to 100% of the bandwidth returns, in 269 to 540 ms. The last verdict still takes 10 s. The trace showed:

| Finding | Change | Its own gain |
| --- | --- | --- |
| A Path waited 3 to 4 s at one full link, because later setups kept an unconfirmed reservation there | It waits only for earlier reservations, and only on a request's first attempt | No such wait among the nine slow requests that were read |
| Each round of a refusal asked all 325 routers of one side, and most rounds then found a path | A large side is asked once, and last | Most rounds ask 30 to 90 links |
| Late routers hold a request for 20 to 50 ms at each hop, and it finds about ten full links, one in each attempt, on paths of up to 35 links | None | |

The first two changes did not shorten the last verdict there: the third dominates. It needs current bandwidth records within about 300 ms of the failure, or an attempt that reveals more than one link.

## Cleanup

A repaired tunnel searches once, when the records of all restorations have arrived, and moves for a gain of over 5%. Each move costs three traversals and changes plans, so
the 1% of other reoptimizations would repeat most of the failure's messages for little. A move is no trigger, so nothing cycles. A tunnel that was down for over 1 s is left out:
its cleanup would add a step to the chain that P4's 10 s must cover.

A pass skips each tunnel whose metric is within 1% of the head-end's distance to the tail-end over all configured links. That table exists for the searches.
Testing only the returned link would be wrong, because the moves free bandwidth on other links. The start of a pass is random within the time that a full pass may take.

## Tried and dropped

- A group commit that waits only as long as the request's own setup, and one round trip. [replication](replication.md#group-commit-at-the-head-end) had already measured that
  a wait of 50 ms doubles the commits.
- Two ways to spare a setup the serial discovery of full links. One network has a fifth of its tunnels in diverse pairs, which only their head-ends restore. The other has the burst with a cut. Both ran without plans:

  | | Diverse pairs: p99; weighted p99; slowest, ms | Burst: bandwidth restored; p99 of requests, ms |
  | --- | --- | --- |
  | Unchanged | 51; 55; 94 | 96.4%; 299 |
  | Detours for diverse tunnels, which the head-end checks, and for each retry of a request | 51; 69; 90 | 95.8%; 517 |
  | A retry prefers links with a margin, derived from the error of the refusing link's record | 51; 55; 85 | 95.4%; 1,628 |

  The slowest diverse tunnels make three attempts either way, since they arrive after the repairs have filled the nearest links. A planned route for them would be the next thing to try.
- Ledger queries for every blocked restoration. They would find freed bandwidth 200 ms sooner, but cost about 40 datagrams of 6 hops, each way, for each head-end. Not built.
