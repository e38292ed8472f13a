# What the slowest tunnels wait for when links are full

## Problem

With little spare capacity, a few tunnels made 26 to 33 reservations and took over a second ([time budget](time-budget.md)). Temporary lines traced each search, refusal and state of each affected tunnel, on real processes and in the simulator.

**The slowest are the largest, and they find the full links one at a time.** A tunnel of 12 Gbit/s needs a third of a typical link. Its database still shows the links that the repairs have just filled, so each refusal reveals one link of a cut of 40 to 100.
It makes up to 16 searches as a repair, and then up to 25 attempts from its head-end. Each takes 10 to 100 ms, on a path of 15 to 30 hops. No backoff timer was involved in the traces that were read.

Such a tunnel is blocked, or has no planned bypass, for one of three causes:

| Cause | State |
| --- | --- |
| The plan left the last tunnels long bypasses, or none | [Small tunnels first](small-tunnels-first.md) |
| After a site's loss, some routers followed a conduit's plan, and took the bandwidth of the site's | [A longer wait](failure-diagnosis.md#a-longer-wait-for-a-site) |
| Requests of a burst, or searches of other tunnels, have taken the planned bandwidth | Open. [full-cuts.md](full-cuts.md) has later attempts |

## Options that were not adopted

The simulator with `--cores 32`, one run each, forked after the initial load. Its burst arrives at one instant, so more requests are under way than on real processes.

| `-tight`, a conduit 20 ms into the burst, at `96cb9b64` | Rerouted repairs | p50; p99, ms | Bandwidth restored | `bandwidth_restored_ms` |
| --- | --- | --- | --- | --- |
| Unchanged | 2,047 | 99; 613 | 96.6% | Never |
| Each router starts its largest repairs first, without slack | 2,243 | 102; 613 | 96.1% | Never |
| The plan's remaining bandwidth of 200 to 300 links travels with the repairs | 1,395 | 191; 1,088 | 95.7% | Never |
| **D:** a repair displaces unconfirmed requests of any priority | 1,123 | 98; 402 | 97.9% | 550 |
| D, the largest first, and those under 1.5 Gbit/s start 15; 30 ms later | 1,659; 2,548 | 105; 499 and 117; 572 | 97.8; 99.4% | 1,027; 503 |
| D, and a refusal or a reroute lists all full links of its router | 1,000 | 99; 417 | 98.4% | 507 |
| D, and a repair is abandoned after 5 searches instead of 16 | 1,004 | 97; 490 | 98.1% | 856 |
| D, and records are urgent under 30% of a link, also on late routers | 1,135 | 98; 427 | 98.6% | 760 |
| Small tunnels first, without; with D | 3,187; 1,701 | 80; 649 and 77; 450 | 97.5; 99.0% | 1,106; 680 |

Only D gains clearly. It lets a tunnel of priority 7 delay a request of priority 1, against the rule that priority decides a shortage, and real processes meet the target without it. It is [a patch](../experiments/displace-any-priority.patch).
The simulator charges 0.05 µs for a byte, which overstates the cost of the third row. On 16 busy cores a run with it, D and the largest first had a p50 of 142 ms, against 98 without them.

For the routes that a plan gives to head-ends, in a shortage:

| `bandwidth_restored_ms` | `-tight`, site | Fresh network, site | Fresh network, conduit | `-overloaded` |
| --- | --- | --- | --- | --- |
| Unchanged, at `bee4373d` | 377 | 217 | 295 | 525 |
| Old segments are released at once | 441 | 213 | | |
| A planned route takes no detour | 389 | 200 | 217 | 510 |
| And it is tried again after the repair window | 370 | 184 | 394 | 455 |
| Tunnels without capacity wait 60 ms longer | 373 | | | |
| An unanswered ledger query is repeated after 50 ms | | | | 513 |

The last row addresses a real loss. Until the withdrawal arrives, an owner may route its reply over the cut, and the head-end then waits 300 ms before it may preempt.

## Rooflines

A frame's transport and wake-up cost 44 µs, and 32 cores share them. The link delay alone has a p99 of 27.5 ms on `-tight`.

### A shortage: `-overloaded`

**Limit: about 120 ms.** Half of the bandwidth has no bypass, so its head-ends need a notice and a round trip, 28 ms. Where that preempts, the owners first confirm the shortage, the claim waits for the victims' teardowns, and the victims need a
round trip of their own. That is four such steps. Transport for one attempt of each of 1,430 tunnels, 43,000 frames at most, takes 59 ms beside them.

| Simulator; `bandwidth_restored_ms` is 525 | Gbit/s restored | Mean time, weighted by bandwidth, ms |
| --- | --- | --- |
| Bypasses | 394 | The medians are 24 to 26; 49 to 65 if rerouted |
| Priority 1, by the head-end | 84 | Notice 48, planned route 27, other paths 78, ledger queries 88, preemption 68 |
| Priority 4, by the head-end | 334 | Notice 25, planned route 57, other paths 71, ledger queries 39, preemption 28 |
| Priority 7, by the head-end | 335 | Notice 20, waiting for the planned tunnels 32, planned route 20, other paths 212, no known path 55 |

Of the planned routes, 47% by bandwidth are refused: they count on releases, or on a preemption that a head-end may start only once no free path is left. The 890 tunnels without capacity make 7,100 attempts, and two thirds of them succeed.
The cores are then saturated, so a refused attempt takes 41 ms. Preemptions take 340 Gbit/s down at about 400 ms, and the net bandwidth stays above 97% only once enough of those victims have returned.

**In the way:** no head-end knows the state of the cut, and the ledgers admit whoever comes first. The plan would have to be binding, with its preemptions, which the rule against needless preemption forbids.

### A site on `-tight`

It is a shortage too: the planner restores 72% of the affected bandwidth, and 90% of what has both its ends. So the limit is the same. In the simulator the repairs restore 95% of the planner's bandwidth, nearly all within 80 ms.
The rest belongs to about 90 tunnels that find the last fragments through their head-ends: 245 ms in attempts of 30 ms each, 116 ms without a known path, and 75 ms before the first search. They are 2% of the restored tunnels, and so set both p99s.

### The last verdict of the burst on `-tight`

**Limit: about 700 ms.** The repair window takes up to 140 ms. 7,500 attempts of 8 hops are 120,000 frames at most, or 165 ms. A refusal comes at the earliest after twice the contention time, about 500 ms, which overlaps with those, and a round of ledger queries.

Real processes make 15,000 attempts, in 250,000 frames besides keepalives, and use 55 CPU s. That is 1.7 s of 32 cores, and 1.4 messages for each frame. In the simulator's trace an attempt has 12.6 hops. Half of the requests need one attempt,
and 330 need ten or more. The 266 that are refused make 12 each, and the ledger queries name 115,000 links. The last request made 22 attempts in a row, of 100 ms each. The cleanup's moves start at 1.4 s, and add 2,300 attempts by 2.2 s.

**In the way:** a request may be refused only once no path is left. So the losers try ever longer paths, each of which fills further links, while 600 processes wait for 32 cores at each hop.
Frames that carry more messages would lower the CPU time, and lengthen each of the 22 round trips.
