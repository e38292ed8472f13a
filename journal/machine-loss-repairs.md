# The repairs after a machine's loss

## Problem

When 150 of the 600 routers of `pomona-600` fall silent in a burst, 97% of the planner's bandwidth should be back after 1,000 ms: the hold time and 200 ms. It never was. [An earlier attempt](region-loss.md) had removed other work, and left the repairs alone.

## Method

A temporary build of the simulator (`--cores 24 --byte-cost 0.01 --work-cost 0.6`) forked at the failure, so the variants of one table start from one state. It counted messages, frames and work units in every 10 ms, logged each search for a large tunnel,
and dumped the ledgers and the planner's paths. Each figure is one run. **The base changed between the tables**, because the head-ends and the flooding improved meanwhile, and that alone moved the time to 97% by 200 ms. Shares are of the planner's bandwidth.

## Where the bandwidth was

| Of 31,100 affected tunnels | Tunnels | Gbit/s |
| --- | --- | --- |
| The head-end is lost; the tail-end; both | 9,400; 9,500; 4,700 | 5,700; 5,750; 3,030 |
| Both ends survive | 7,500 | 4,800 |
| Of those, the planner places | 4,700 | 4,160 |
| Of those, the tunnels of 1 Gbit/s or more | 1,150 | 3,200 |

The planner fills 680 of the 3,400 surviving link directions. It places all of the two higher priorities, and the largest of the lowest. So the order decides. The routers restored more tunnels than the planner, but missed a third of the largest.

1. Leases expired from 600 to 830 ms, and each router repaired at once. 3,200 planned bypasses led into the hole, and 57% of the 16,400 first searches were for a lost head-end.
2. The topology records made 260,000 copies from 650 to 1,400 ms, and a router waited 15 to 50 ms for each slice. So the map was complete only after most repairs.
3. The prefixes of the tunnels to lost tail-ends were still reserved after 2 s. The LSPs with a lost end held a tenth of the capacity that the planner adds to its full links.
4. The bandwidth records showed all of that as taken, also after its release.

## Design

[The manual](../docs/protocol/restoration.md#a-lost-region) has the sequence.

| Decision | Alternative, and why not |
| --- | --- |
| Notifications carry the map, and the records wait | Flooding the records at once, and repairing when the lost routers are unreachable. That was built first: 382,000 copies saturated all cores from 700 to 1,020 ms. It had 2% at 1,000 ms and 84% at 2 s, against 39 and 91 |
| A router reports its silent links before their leases expire | Waiting for the last lease. The rim now knows the hole at 700 to 750 ms, before most leases expire. Ending those adjacencies too would gain about 50 ms, and turn a pause of 650 ms into the loss of every link |
| The wait ends when the failed links enclose the far end | A fixed time, which had failed before. The timeout remains for a far end that is alive and runs an earlier release |
| Only silent failures start it | Three signaled cuts would wait for their far ends, and lose their plans. A signaled loss of a machine therefore gains nothing |
| Each router spreads its repairs over the same six rounds, by rank | Thresholds in Mbit/s, which depend on the workload. Each router's hops are a sample of one distribution, so ranks agree well enough |
| The repairs do the work | The head-ends, after abandoning every LSP: 86% at 2 s where repairs had 91, and 97% only at 1,570 ms even with a twentieth of the CPU costs |

## Each change's own gain

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The flood, the release of lost LSPs, the rounds and the deferred records, together | At 1,000 ms; at 2 s | 39; 91% | 65; 96.5% |
| A head-end does not search for a tail-end in the hole, and no repair carries the failures again | The same | 65; 96.5% | 94; 98% |
| The early release of the prefixes of lost tail-ends, within that | The same | 92; 94.5% | 94; 98% |
| A link is assumed to have 10% free; 20% | Time to 97% | 1,393 ms | 1,041; 1,005 ms |
| Exact searches need four times the stretch | The same; the metric ratio with 80 lost routers | 1,029 ms; 1.08 | 981 ms; 1.11 |
| The flood skips the neighbors that its sender has told | Its frames; at 1,000 ms with twice the CPU costs | 20,800; 29% | 15,500; 40% |
| The waits follow the flood's progress | At 2 s with four times the CPU costs | 62% | 78% |
| A late router abandons the repairs of an old failure | Reroutes after 2 s, at those costs | 1,154 | 255 |
| Planning pauses for 4 s; planners for up to 12 s | Plans, and their work units, in the first 7.5 s | 2,321; 68 million | 740; 34 million. Then 495; 13 million |

The pause saves the repeated placements, which were half of the work. **The planners' random delay only moves work** to the next 5 s: it keeps the cores from saturating again, and the wait for cores between 5 and 6 s fell from 68 to 2 s in all.
Nine tenths of the planning is for plans with tunnels that fit no bypass. It was not made cheaper.

Not measured apart: timers of released hops no longer fire for the hop that reuses their label, which had sent about 5,000 needless LimitUpdates. Failures that late routers pass on start no second flood, as they did for 15 s with 6,000 routers.
Every neighbor hears of a silent failure. A failure that arrives in a record is flooded too: in a grid whose leases expired together, the deferred records had hidden it.

## Result

| The simulator | At 1,000 ms | At 2 s | Time to 97%, ms | Metric ratio |
| --- | --- | --- | --- | --- |
| 150 routers, before | 39% | 91% | Never | 0.98 |
| 150 routers, on three bases | 96 to 98% | 101 to 102% | 963, 975, 1,178 | 1.02 |
| Without the burst | 97% | 101% | 991 | 1.03 |
| 80 routers | 94% | 101% | 1,024 | 1.11 |
| 150 routers of a fresh network (seed 77), on two bases | 99 to 100% | 100% | 912, 1,139 | 1.03 to 1.06 |
| 150 routers, 90 ms into the burst | 91% | 99% | 1,540 | 1.03 |
| Twice; four times the CPU costs | 45%; 3% | 97%; 80% | 1,968; never | |

**Real processes miss the target.** Two runs of an `-O1` build on 32 quiet cores, with 150 routers, reached 97% after 1,821 and 1,705 ms, and had 97.9 and 97.8% at 2 s, without a violation. The second had 50% at 900 ms, 85% at 1,000 and 91% at 1,200.
Both preceded the last two of the unmeasured changes above. Their burst was still in flight at the failure, as in the simulator's row for 90 ms.

## What failed

| Option | Result |
| --- | --- |
| Rounds by size alone, or with a higher priority weighted by 2 to 8 | Up to 19 points more at 800 ms, and none at 1,000. Small tunnels of a high priority then preempt: 336 victims against 15 |
| 5 to 12 rounds, of 12 to 40 ms; a pause before the last ones | Within 2 points at 1,000 ms |
| A flood interval of 0, 2 or 15 ms instead of 5 | 97% came 78, 52 and 374 ms later |
| Full links and assumed reservations that expire after 50 to 80 ms; no assumed reservations; 32 or 64 searches for a repair; other costs for hops and narrow links | Within 2 points |
| Releasing only the large lost LSPs at first | No gain once head-ends skip their searches |
| Requests whose Path the region has lost wait for the repairs | 93% against 91 at 1,000 ms, and 98% against 99 at 2 s |
| No exact searches at all | As fast as the adopted rule, with a metric ratio of 1.13 for 80 routers |

Wrong guesses: that planning competed with the repairs, although it resumes only 1 s after the last record; and that a router's own assumed reservations caused most needless abandonments. The records did.

## The limit, and what stands in the way

The limit is the hold time and about 65 ms. With a twentieth of the CPU costs the first design reached 97% at 903 ms.

- **Knowledge.** With every ledger's true state, the same repairs reached 97% at 914 and 968 ms, where they otherwise took 1,178 and 1,205. A large repair needs 5 to 12 searches, finds the full links one at a time, and holds its partial bypass for 100 ms.
  About 1,000 smaller repairs meanwhile find no room, and are abandoned. Their head-ends then add the last points, after the flood of the records, which takes all cores for 300 ms.
- **The margin is thin.** The repairs end at 95 to 99% in the simulator, and at about 89% on real processes. That difference was not traced. The time to 97% also starts again if a preemption's victim is down for a moment.
- **Requests in flight.** In the row for 90 ms, setups of the burst hold 2.5% of the capacity of the full links for over 2 s without coming up, and finished ones take another 2%. The planner counts both as free.
- **6,000 routers.** A tree search that fails visits the whole graph. It has no bound, since a search around 150 routers already needs over 1,000 nodes by estimate, and no gain could be measured on one machine.

## A site, and a second failure

The simulator with 32 cores and its default costs has a p99 of 60 ms for the busiest site, and of 53 ms for a second conduit after 50 ms. Nothing was changed for them.
The site's 9,050 repairs keep all cores busy for 60 ms, with 81,000 RepairResvs in 13,000 frames; 92% follow the plan. Only 113 of the second conduit's 4,600 repairs have a usable plan entry, and the others need two searches each.
