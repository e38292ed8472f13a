# Telling a site from a conduit

## The problem

When a site is lost, each neighboring site sees the links of one conduit fail. Four in five tunnels followed that conduit's plan, into the lost site.
The diagnosis also counted both ends of a link, so it could suspect the router that had reported the failure.
A prototype waited 4 ms before every repair, which cost a planned cut 3 to 6 ms.

## Which cuts must wait

On `pomona-600`, what the routers of one site see by themselves, counted by link ends:

| A conduit's cut | | A site's loss | |
| --- | --- | --- | --- |
| Links to two other sites fail, so it is the conduit | 65% | The failed links share no conduit, so it is the site | 13% |
| One link fails | 16% | One link fails | 16% |
| The same links as for the far site, or a part of them | 19% | They share a conduit | 71% |

So repairs wait only while a conduit *ties* with the far site or router. A report from that site, or an own link to it that is still up, ends the tie.
For 98% of the link ends, another neighbor of the lost site is adjacent, nearly always within 1.1 ms. So one notification from each neighbor to the others decides it.

| Simulator with 32 cores, 40,000 tunnels, before crankback | p99, ms | Messages |
| --- | --- | --- |
| The busiest site | 277 → **110** | 223,000 → 99,000 |
| The busiest conduit | 22 → 22 | 52,000 → 52,000 |
| The busiest router | 103 → 104 | |

## Fewer notifications

On real processes, a conduit's cut sent 1,300 frames with notifications in its first 20 ms, where the repairs need 5,500. Frames in the simulator, with 4,000 tunnels:

| | Conduit | Site | Router | Link |
| --- | --- | --- | --- | --- |
| On every link toward a receiver | 521 | 1,562 | 1,010 | 311 |
| One link to each site, and none that the sender has covered | 214 | 568 | 390 | 134 |
| **And none that a certain diagnosis already explains** | 90 | 370 | 174 | 130 |

The planned repairs were the same in all three. A trace of each router's diagnosis then found two faults. A router that got two notifications in one frame took neither for the first, and told no other neighbor.
And the mates of a lost router did not wait at all, since their links have no SRLG, so they searched through it. Their own gains were not measured apart, except that the first took a site's rerouted repairs from 257 to 222.

## One slice

The same trace on 600 real processes showed routers that started 500 planned repairs, ran out of budget, and started the last 4 to 19 between 8 and 37 ms later. Searches waited for a slice of their own too.
A router now starts up to 2,000 planned repairs and its first searches in one slice. Its own gain was not measured.

## A longer wait for a site

With little spare capacity, a router that follows the conduit's plan takes bandwidth on which the site's plan counts, and the blocked repairs block further ones.
So a tie with a site now lasts 3 ms longer. A further failure may also extend the wait, up to 8 ms in all; before, the first failure fixed its end. The simulator with 32 cores, one run each:

| The busiest site; a wait longer by 0; 2; 3; 5 ms | Rerouted repairs | p99, ms | `bandwidth_restored_ms` |
| --- | --- | --- | --- |
| `-tight` | 894; 144; 68; 68 | 521; 406; 409; 409 | 486; 378; 377; 377 |
| A fresh network (seed 21, headroom 0.75) | 1,774; not run; 570; 570 | 398; not run; 196; 196 | 475; not run; 217; 217 |
| `pomona-600` | 401; 402; 402; 402 | 49 in all | 49 in all |

The busiest conduit of `pomona-600` and of `-tight`, and the busiest router of `pomona-600`, took exactly as long as before. A conduit pays only if it ties, and if the report of its far end comes late.
By the link delays, that report is later than the old wait for about a fifth of the conduits, and by over 1.5 ms for 3% of them.

## What remains

- A site whose only link to the lost one is a long express link, and that is adjacent to no other neighbor, hears nothing in time. For the busiest site that is 15% of the tunnels, and crankback corrects them.
- On a saturated machine the notifications can take longer than the wait. The conduit then wins the tie.
- A single link waits 1.5 ms plus its delay, for evidence of a conduit or a router.
