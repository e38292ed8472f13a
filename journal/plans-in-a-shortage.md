# Plans in a shortage

## Problem

A site's loss on `pomona-600-tight` restored 95 to 97% of the planner's bandwidth in four runs on quiet cores, so it missed the guard of 99%, and its p99 by bandwidth was over 2 s. Planning also takes most of the CPU time after any failure there: all 32 cores from 1 s until 4 to 6 s.

## Method

A scratch program routed 95% of a workload's tunnels, and placed every eighth conduit, or the busiest site, from nothing. It then added the other 5% and placed them again. Counts are exact.

## The order within a priority

Once 2% of a priority's tunnels had found no bypass, the plan started over with the [smallest first](restoration.md). The largest then come last, and fit into none of the fragments that about 20 links have left.

| The busiest site, `-tight` | From nothing: tunnels; Gbit/s without capacity, of 2,650 | After the 5% |
| --- | --- | --- |
| The smallest first | 8; 111 | 69; 410 |
| Always the largest first | 0; 0 | 336; 308 |
| Undo only the largest tunnels on full links, as much bandwidth as is unplaced, and go on with the largest first | 6; 86 | 57; 369 |
| The smallest first only if a quarter of the priority's bandwidth is unplaced | 0; 0 | 70; 412 |

From nothing there was no shortage at all: the margins of 2% had caused the failures. The third form gained too little for its code.
In a deep shortage, as on `-overloaded`, the largest first gains 5% of the missing bandwidth, and leaves 30% more tunnels down.

This is a trade-off. The site's loss in the simulator with 32 cores, one run each:

| | Bandwidth restored | `bandwidth_restored_ms` | p99 by count, ms | Attempts of head-ends |
| --- | --- | --- | --- | --- |
| The smallest first | 95.9% | Never | 272 | 1,082 |
| Always the largest first | 99.2% | 546 | 836 | 4,712 |
| The smallest first only if a quarter is unplaced | 96.2% | Never | 269 | Not counted |

With the first two, real processes on 16 busy cores restored 95.3% and 98.7%. With the largest first, about 350 more tunnels are abandoned, and the smallest of them race for the fragments. 
The rule of a quarter gains nothing, probably because a real plan grows in updates: one update with many new small tunnels evicts the largest, and kept bypasses go first from then on.

**The order is unchanged**, so a site's loss on `-tight` still misses the guard on bandwidth. `kShortagePercent = 100` in `placement.cc` selects the largest first. It meets the guard, and triples the p99 by count.
A plan that chooses its tunnels with the smallest first, and then packs those with the largest first, could have both. It would place a priority three times.

The order was [replaced](small-tunnels-first.md) later, and [full-links.md](full-links.md) has the limit of a shortage.

## The cost

| Change | `-tight`: expansions from nothing; after the 5%, in thousands | Hops of a bypass; stretch |
| --- | --- | --- |
| None | 3,560; 2,388 | 7.37; 1.264 |
| **No narrow window after a search of over 100 expansions, unless the repair takes 12.5 ms** | 2,990; 2,025 | 7.41; 1.257 |
| No narrow window at all | 1,984; 1,262 | 7.52; 1.236 |
| A hop costs 0.75 mean metrics | 3,792; 2,267 | 6.97; 1.283 |
| Distance bounds inflated by 100% | 2,786; 1,848 | 7.71; 1.297 |
| Sharing up to four times the stretch | 3,202; 2,238 | 7.41; 1.274 |

The adopted rule saves 15% on `pomona-600` too, with equal hops. Narrow windows stay because they shorten the repairs of long paths.

On 32 quiet cores, one run each:

- Keeping the entries that were chosen while a link was down saved 40% of the planning after its return. It was not adopted, because nothing else ever shortens them.
- Eight times the planner's share of a core made the plan of `-overloaded` current (10 searched repairs instead of 151), and the restoration no faster. Neither did a cut 5 s later.

## What stands in the way

`bandwidth_restored_ms` on `-overloaded` was 425 to 634 in seven runs, against a target of 200. The bypasses restore 350 to 500 of about 900 Gbit/s within 80 ms. About 1,000 tunnels then go to their head-ends, which keep all cores busy for 600 ms with
4,600 to 10,000 attempts. Two thirds of those tunnels have no capacity by the plan, yet their Paths hold bandwidth that the planned routes need. Tunnels of a higher priority then preempt 300 to 400 Gbit/s. Not tried: the tunnels without capacity wait until the
planned ones have their answers, and not only for one round trip.
