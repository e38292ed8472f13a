# Repair crankback

## Problem

A refused repair returned to its merge point, which searched again: one round trip and one search of 35 µs for each full link, four times, and then the head-end started over.
With a plan that was missing, outdated or for the wrong failure, these retries were the whole tail. A profile of real processes showed the other cost: a single link's 1,035 searches ran one after another on two routers, for 43 ms.

**Roofline.** The link delays alone allow about 18 ms. A repair needs one message for each link of the Splice, the bypass and the prefix, about 12. A search needs only the walk along a bypass of about five links, if all LSPs of one router share a tree.

## Method

The simulator with 32 cores, forked after the initial load of `pomona-600` or `-tight`, so that all variants start from one state. Each figure is one run, for the busiest element, as p99 in ms.
"2x" doubles the model's costs, and "0.5x" halves them to separate the shortage from the lack of CPU time. The metric ratio is against a greedy planner that ignores setups in flight, so it is higher in a burst than the report's.
Tunnels that were down after 460 ms are missing from the old figures, which flatters them.

## Design

| Decision | Alternative, and why not |
| --- | --- |
| A blocked hop becomes `Detached`, like the hop after a failure, and one class routes both | A search inside the handler of the RepairResv. It needs its own code for constraints, age limits and abandonment, and cannot order the repairs by priority |
| If the new bypass meets the LSP downstream, a Splice goes there | A RepairErr that goes back one hop, after which that router searches again and may choose the same dead end |
| A RepairResv joins the first hop whose *downstream* route has the lost link, and otherwise goes on upstream | Comparing the upstream routes. A suffix learns its upstream route 200 ms late, so a second failure chose branch points that no longer existed. The downstream route is current at every hop before a failure. The same rule refuses a superseded repair, so a flag went |
| The branch point sends the RouteUpdate | The merge point no longer knows the route. It costs the bypass's links, 200 ms later. A merge point whose limit has fallen sends a LimitUpdate if that update is late, since routers that batch hold it at every hop |
| A router predicts a refusal from the sum of its incoming hops | Waiting for the RepairErr costs a link's round trip and two frames. In a burst, 90 of 1,141 reroutes still followed a refusal |
| Full links travel with the repairs, and enter the TED only before a search | Applying them on arrival took 4% of all CPU time of a site's loss on real processes, mostly at routers that never search |
| An abandonment that finds no hop goes on to the head-end | Always telling the head-end costs a path search and a datagram for each of up to 600 head-ends |

## Each change's own gain

| 2x, `pomona-600` | Link | Router | Site | Conduit in a burst |
| --- | --- | --- | --- | --- |
| Before | 53 | 117 | 450, and 1,346 down | 338 |
| Crankback and the tree with plain metrics, and the [repair window](repair-precedence.md) | 29 | 45 | 242 | 71 |
| + costs for hops (0.8 means) and narrow links (6 means) | 24 | 36 | 195 | 67 |
| + the diagnosis of sites, and incremental plans | 24 | 35 | 96 | 67 |

A second conduit 5 ms after the first went from 415 ms with 329 tunnels down to 81 ms, and at 50 ms from 329 ms with 317 down to 129 ms. The repair window was not measured apart here.

| 0.5x, `-tight`, 20 ms into a burst | Conduit: p99; reroutes; metric ratio | Router |
| --- | --- | --- |
| Without displacement | 136; 7,060; 1.30 | 103; 6,549; 1.54 |
| Repairs displace unconfirmed requests | 72; 4,491; 1.25 | 78; 5,328; 1.46 |
| + a hop cost of 0.3 means, and a lookahead of 6 instead of 2 | 73; 4,724; 1.24 | 71; 5,693; 1.41 |
| + shortcuts to the suffix | 70; 4,226; 1.22 | 65; 5,178; 1.31 |

Without the full links, a quiet router's loss on `-tight` took 200 ms instead of 67 (2x), and 115 tunnels instead of 3 needed their head-end.
A link's 1,432 repairs need 6 trees with 2,000 expansions in all, and a router's 2,562 need 61.

## Real processes

On 32 quiet cores, with all changes up to crankback but before displacement and shortcuts, the median p99 of a link, a router and a site fell from 61, 144 and 992 ms to 23, 39 and 67. At 20 ms into a burst, it fell from 412, 1,027 and 1,342 ms to 28, 44 and 75.

On 16 cores of a saturated host, one run each: a second conduit after 50 ms took 267 ms, with a metric ratio of 1.30. A cut in the burst on `-tight` restored 98.8% and 94.8% of the planner's bandwidth in two runs, in which 13 and 5 tunnels read `unconfirmed`.
At twice and four times its costs, the simulator shows such tunnels too. Those of a sample that had already been repaired had paths of 28 to 32 links, and their repair had taken over 600 ms. The cause is not traced; their evidence probably cannot cross that many batching routers in time.

## What failed

- **Sending each unplanned repair three mean metrics downstream before the search** lowered a link's metric ratio from 1.12 to 1.04, but raised its p99 from 24 to 32 ms and its messages by 29%. Shortcuts and a lower hop cost give 1.07 for 4% more messages.
- **Starting planned repairs by priority and size** changed nothing beyond noise. The order of arrival from different routers decides.
- **Other constants.** A narrow-link cost of 2 means, or its half point at 1/64 of a link instead of 1/16, caused 8 to 34% more reroutes in a burst.
- **A wrong guess:** that displacement would restore much more bandwidth in a shortage. It gave 1 to 2 points. The tunnels that stay down are the largest ones, for which no fragment is left.

## What remains

These three were [addressed](repair-batches.md) later.

If two failures hit one LSP within a round trip, and the second has no bypass, the Splice of the first can cross the PathErr of the second. The router before the first failure then waits for its timeout of 200 ms.

A second failure causes two or three reroutes for each LSP, and its paths exceed the metric ratio of 1.15: a blocked router keeps the bypass behind it, however far that has strayed.
A RepairResv on a bypass carries the whole route at 8 bytes a link, so thousands of them wait for the send window of a long link. A table of links for each batch would cut that to about one byte.

## A victim's notice

A victim that had to preempt in turn first queried the router that had just preempted it. The notice now lists that router's full links, so each step of a cascade takes one round trip instead of two: 0.9 s instead of 1.8 s on links of 150 ms.
The first step took three: the planned route without preemption, the query, and the preemption. On a path with a round trip of 100 ms or more, the PathErr of an abandoned repair now lists full links too, and drops a planned route that takes one.
Eight priorities then converge after 8.8 s on real processes. Shorter paths keep the query, since its reply shows what the other abandoned LSPs have released meanwhile.
