# Plans that follow the change

## The problem

Planning took 77% of a burst's CPU time and over 60% of a cut's. `pomona-600` has 441 plans with 396,000 entries, ten for each tunnel.
A burst of 5,000 tunnels needs 50,000 new entries. At 35 µs a search, that is **1.8 s if each is searched, and about 0.3 s if none is**. It took about 35 s.

The first guess was the transport: every update encoded, sent and decoded whole inventories and plans. A profile of 600 processes said otherwise:
of 78 s of planning, searches took 46, the rest of the placement 13, and all coding and forwarding 15.

## Method

A scratch program routed the 40,000 tunnels on their shortest paths, and ran the placement of every SRLG and site in one process: from nothing, again without a change,
and after 5,000 more tunnels. Counts are exact. Seconds are single runs on a machine whose cores were all busy, and vary by about 10%.
*Stretch* is the bandwidth-weighted metric of the repaired paths over that of the old ones.

| `pomona-600` | From nothing: s; searches; stretch | No change: s | After the burst: s; searches; changed entries |
| --- | --- | --- | --- |
| Before | 15.8; 621,000; 1.125 | 1.29 | 14.5; 429,000; 250,000 |
| **Kept bypasses go first** | 15.9; 586,000; 1.125 | 0.13 | 5.5; 161,000; 99,000 |
| **And shared bypasses** | 5.0; 158,000; 1.133 | 0.14 | 2.2; 58,000; 95,000 |

| `-tight` | | | |
| --- | --- | --- | --- |
| Before | 35.9; 727,000; 1.317 | 2.81 | 60.2; 779,000; 380,000 |
| Kept bypasses go first | 33.7; 670,000; 1.319 | 0.24 | 52.5; 617,000; 339,000 |
| And shared bypasses, at a share of 0.4 | 22.8; 363,000; 1.325 | 0.17 | 44.2; 427,000; 330,000 |

## The cascade

A tunnel already kept its bypass if that fitted *at its turn*, and the largest went first. So each new tunnel took the room of smaller ones, which took that of still smaller ones:
five entries changed for each new one. Now each priority first keeps what fits, the smallest first, so a link that has lost room evicts one large tunnel in place of many small ones.
A kept bypass may also use the margin. Before, any new reservation on a filled link evicted one.

Checking a kept bypass takes 0.3 µs. So the placement still visits every tunnel in each update, and has no state of its own to keep consistent.
A truly incremental one could save at most 0.14 s for a whole round.

The second view of the bandwidth, after the releases, is built only if a tunnel needs a new path. Margins apply only to the links that the plan loads, so the first tunnel on a link may use its margin.
What remains of the whole graph in each update is one cleared array of 8 bytes an edge.

## Shared bypasses

A tunnel first looks for a part of an earlier bypass that leaves its prefix and joins its suffix, and that has room. Half of all searched bypasses are distinct, so sharing only equal ones would gain little.
The rule bounds the *weighted* loss: the added cost times the bandwidth is at most a share of the mean weighted metric. So the few large tunnels, which decide the metric ratio, still search.

| Share; limit of the tunnel's own stretch | Searches from nothing | Stretch | Hops of a bypass |
| --- | --- | --- | --- |
| 0 | 586,000 | 1.125 | 5.60 |
| 0.05; 30% | 358,000 | 1.126 | 5.45 |
| 0.2; 50% | 214,000 | 1.129 | 5.28 |
| **0.5; 100%** | 158,000 | 1.133 | 5.21 |
| 2; 100% | 142,000 | 1.141 | 5.23 |

The rows for 0.2 and 2 also shared anything that added at most 8% and 20% of the tunnel's own metric. On a ring every bypass exceeds the limit, so nothing is shared.

**A regression on long paths.** The first form took the cheapest shared bypass, and so lost the preference for a merge point near the failure. `pomona-600` did not show it, because all its repairs take under 12 ms of delay.
On Cogentco, the busiest conduit's p50 and p99 in the simulator went from 21 and 94 ms to 50 and 169. Shared bypasses now pass through the same choice as searched ones, and a late repair of over 12.5 ms searches:
20 and 92 ms, with 35,000 searches for all plans where no sharing takes 119,000. Searching for *every* late repair would cost `pomona-600` 39% more searches, for no gain.

| Not adopted | From nothing, s | After the burst, s | Why not |
| --- | --- | --- | --- |
| The adopted form | 5.0 | 2.2 | |
| No searches for bypasses close to the failure | 4.2 | 1.7 | Stretch 1.121, but 5% more hops for each repair |
| A first search within three links of the failure | 3.7 | 1.6 | Stretch 1.142 |
| Distance bounds inflated by 60%; 100% | 4.0; 3.9 | 1.9; 1.7 | Stretch 1.148; 1.167 |
| The pool starts with all kept bypasses, not a sample of 256 | 5.0 | 2.3 | No gain |
| Kept bypasses of all priorities go before any new one | 5.1 | 2.1 | 10% fewer changes, but a shortage would need a second placement |

## Deltas

An inventory and a plan are numbered streams, one for each link and SRLG. A gap in either makes the reporter send its whole inventory, which the planner answers with the whole plan. So one mechanism covers both directions.
A planner that restarts or is replaced changes the stream's identity. Acknowledgments and timeouts were rejected: they need an answer to every change, and the only case that they add is a lost *last* message, which leaves a stale hint until the next change.

- The hop table counts the changes of each incoming link, and the reporter compares only those links.
- An LSP that crosses an SRLG twice is listed only at its last crossing. That removes the transit tunnels from the links that enter a site.
- Each entry records the graph's structure version, so a changed link ends only the entries that use it, at the planner too.
- An entry without capacity ends when a link returns. Any freed bandwidth retries it, at a rate that falls with the plan's cost. Before, only bandwidth on links that the plan itself had filled counted, so such an entry could last forever.
  That replaced the thresholds for relief, the postponement counts and the budget of each plan.

On 600 real processes and 16 busy cores, a run with the initial load, one cut and one burst spent **23 s in planning, from 78** (`perf`, one run each). The older code was suspended by lag for much of that run, so the gain on a machine with spare cores is probably larger.
At `a63bf574`, planning took about 3.6 s after the burst, and scarcity reports 11% of the CPU time of a cut in a burst on `-tight`.

## How stale a plan may be

With crankback, in the simulator with 32 cores (`a63bf574`, one run each). A local patch stopped all planning before a burst, and the busiest conduit was cut afterwards.

| Plan | p99, ms | Searched; rerouted repairs | Metric ratio |
| --- | --- | --- | --- |
| Current, after a burst of 5,000 | 23.0 | 18; 32 | 1.05 |
| From before a burst of 1,000 | 22.3 | 110; 148 | 1.05 |
| From before a burst of 5,000 | 24.8 | 346; 1,883 | 1.08 |
| None, after a burst of 5,000 | 31.6 | 4,037; 6,047 | **1.25** |
| The busiest site, with its plan | 37.0 | 5; 6 | 1.06 |
| The busiest site, without | 45.3 | 5,449; 10,138 | **1.21** |
| `-tight`, current | 46.0 | 4; 198 | 1.11 |
| `-tight`, none | 355 | 4,893; 13,180 | **1.32** |

So a plan may miss an eighth of the tunnels at a cost of 2 ms, and no heuristic needs to keep it current. But plans must exist, for sites too: without them the paths break the guard of 1.15.
The thresholds of 1% could rise on `pomona-600`. They stay, because staleness was not measured on `-tight`.
Plans for single routers were not built: a router's loss took about as long as a site's planned one in the simulator with 4,000 tunnels (15 and 18 ms).

**What remains.** Searches are half of it. A burst on `-tight` makes a shortage in 200 plans, whose priorities are then placed again smallest first.
Every entry that was chosen while any link was down is searched again when one returns.
