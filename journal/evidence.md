# P3 by evidence

## Problem

In 0.1.0 a tunnel stayed up until a failure notice arrived, and each further silent failure or queue could hide that notice.
Routers of a chain that were paused 0.5 s apart left a dead tunnel up for 3.1 s with 7 routers, and 5.8 s with 12. Queues of 0.5 s on 3 to 5
links gave 2.2 to 3.2 s. Silence looks like failure, so some chain of messages must lead from each link to the head-end within 2 s, even when idle.

## Options

These figures are the prototype's: a model with a keepalive of 200 ms and a hold time of 750 ms, on the paths of `pomona-600` unless another
network is named. Cores are computed for 600 routers, at 62 µs a wake-up and 19 µs a frame.

| Option | Longest up after a loss, s | Unaffected tunnels down | With wake-ups up to 100 ms late | Idle cores |
| --- | --- | --- | --- | --- |
| Notices only | 8.2 | 0 | 0 | 0.64 |
| Rounds flooded from a root | 1.90 | 13,942 in a partition | 39,963 | 1.40 |
| Ages along the LSPs, fixed ticks | 1.89 | 548 when idle | 2,362 | 0.75 |
| **Ages with early ticks (chosen)** | 1.90 | 0 | 0 | 0.76 |
| Only exceptions along the LSPs | 2.5 | 0 | 5,039 | 0.83 |
| Every link's age gossiped | 1.89 | 2,582 on idle Kdl | 0 | 0.70; 963 kB/s a router at 6,000 routers |
| Batched probes for each LSP | 1.88 | 0 | 1,290 | 8.6 |

About 350 fault trials of the chosen protocol on seven networks gave at most 1,897 ms. The model also caught a wrong variant that dates evidence
by its arrival and not by the echo: 5 s. Of hop allowances from 40 to 80 ms, 60 was the smallest without a false down at waits of 100 ms.
Cost follows path length: 1.96 cores on a ring with paths of 61 hops.

## Keepalives that wake nobody

Random phases and early ticks would wake a router for each neighbor's keepalive. The prototype's 600 test processes, with TCP and TLS, idled at:

| Pattern | Cores |
| --- | --- |
| A common tick, no ages | 0.87 |
| Ages; keepalives wake the receiver | 2.12 |
| **Ages; `SO_RCVLOWAT`, and other writes padded** | 0.96 |
| Ages; a second socket outside epoll | 0.94 |

A second socket would have to order its ages after the stream's frames, or a reused label gets another LSP's age. The daemon uses padding,
and only within one machine, where a marker gives the arrival time and wake-ups add up.

## The daemon

One run each, on real processes. The chain of pauses now gives 1.89 s with 7 routers, and 1.88 s with 12. At 64 kbit/s, 2,000 tunnels were restored
over one link, which kept its adjacency.
