# The loss of a machine

## Problem

A machine with 150 of 600 routers stops during a burst. Its neighbors notice that within the hold time of 0.8 s, and 97% of the planner's bandwidth should be back 200 ms later, for 40 CPU s in the next 7.5 s.
Instead the survivors were saturated for seconds, restored 80 to 95% within 2 s, and used about 130 CPU s. [The loss of a region](region-loss.md) has the earlier work.
This entry covers the head-ends and the whole. [The repairs](machine-loss-repairs.md) and [the full links](full-cuts.md) have their own.

**Both targets are missed on 600 real processes:** 97% takes 1,643 ms, and the survivors use 85 CPU s.

## Method

| Case | Loss in `pomona-600` | The planner places |
| --- | --- | --- |
| Center | The 150 most central routers, 200 ms into the burst | 4,700 tunnels of 7,500, and all of priorities 1 and 4 |
| Middle | The middle one of four machines, 40 ms into the burst | 1,650 tunnels. Priority 4 already lacks room |

The routers pause, and die 1.5 s later. Simulations have `--cores 24 --byte-cost 0.01 --work-cost 0.6`, which matched the first real run: 90.8% and 123 CPU s, against 95.4% and 134.
[A patch](../experiments/machine-loss-counters.patch) counts by time after the loss, and forks there, so that variants start from one state. Each figure is one run. Unrelated changes moved the bandwidth at 2 s by up to 3 points.

## Where the time goes

The center, on real processes and 32 quiet cores, under `perf`. Before is `f9383c67` with profile-guided optimization, and after is `9f1f9339` without it. Neither run had a violation. They did not alternate.

| After the loss, s | Before: computing; kernel; idle, % | The routers' work | After | The routers' work |
| --- | --- | --- | --- | --- |
| 0 to 0.6 | 16; 7; 77 | They wait for the leases to expire | 17; 7; 75 | The same |
| 0.6 to 0.8 | 38; 13; 49 | The first repairs | 43; 13; 44 | The flood of the failures |
| 0.8 to 1 | 84; 15; 0 | Repairs into the hole | 76; 20; 4 | Repairs in rounds |
| 1 to 1.5 | 81; 18; 1 | Repairs, and 250,000 copies of topology records | 80; 19; 1 | Blocked repairs, 108,000 copies, and restorations |
| 1.5 to 2 | 70; 22; 7 | Restorations | 60; 19; 21 | Restorations and preemptions |
| 2 to 4 | 61; 17; 22 | The tunnels to lost routers end. The cleanup | 28; 10; 62 | The cleanup |
| 4 to 6 | 51; 8; 41 | Planning | 15; 5; 81 | Keepalives and churn |
| 6 to 7.5 | 18; 3; 79 | Keepalives and churn | 15; 3; 82 | The same, and planning |

| | Before | After | Limit |
| --- | --- | --- | --- |
| 50%; 90%; 97% of the planner's bandwidth, ms | Not recorded; not recorded; never | About 915; about 1,130; 1,643 | 865: the hold time, 38 ms of fiber, and the repairs' messages |
| Bandwidth after 2 s, % | 95.4 | 98.3 | |
| Restoration time: p50; p99, ms | 1,120; 1,939 | 937; 1,887 | |
| The survivors' CPU time in 7.5 s | 134.5 | 85.5 | About 25. In the simulator, keepalives and churn alone take 21 |

Up to the 90%, the cores are busy, and no router waits for a disk. The last 7% belong to repairs that met full links, and to the tunnels that those gave up.

## Wrong guesses

**The work units misled us.** Restorations seemed to take 97 million, and we expected fruitless searches. But each wake round charged a visit of the whole graph, also where it had searched nothing. In the center, that was 22.7 of 25.6 million units.
A search for an unreachable tail-end already failed at once. The counters and the profile showed other causes:

| Simulator, center, before | CPU s of 123 |
| --- | --- |
| Planning, from 4 s on | About 40 |
| The cleanup: 13,300 attempts for 3,700 moves | About 19 |
| Topology records on all links, while the repairs needed the cores | About 5 |

Only the middle had the expected searches: 42,000 that failed, at the same few cuts.

With 424 simulated cores, the unchanged repairs reached 96.8% at 1,000 ms, once the tunnels to lost routers were released at once. So the protocol was fast enough, and the CPU time was not.

## Each change's own gain

All in the simulator. The rows start from different commits.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A tunnel with an unreachable tail-end gets its reason at once, and only a change of the topology wakes it | Middle: its selection steps; all wake steps | 74,000; 75,000 | 7,800; 27,000 |
| The path finder keeps its last 8 cuts, and tests them before a search | Middle: units of failed searches | 10.3 million | About 1 million |
| The queries before a preemption use that cut | Middle: units after a search | 14.5 million | 1.7 million |
| A down tunnel whose blocking links are still full needs no new explanation | Middle: explanations | 12,400 | 9,100 |
| A wake round tests the cuts first | Middle: its units, with the new repairs in between | 22.4 million | 3.4 million |
| The cleanup's 5% also apply to the path that has room | Center: attempts; gain | 14,500; 195 | 11,900; 182 |
| A small tunnel's cleanup needs a larger gain | The same. The variant measured had up to 50%, from a mean of 1 Gbit/s | 11,900; 182 | 4,000; 174 |
| After contention, the cleanup leaves a sixteenth of a link free | The same; CPU s | 4,100; 152; 62 | 1,650; 121; 56 |
| A link that fills after the loss of a region issues a scarcity report | Center: restorations' attempts; 97%, ms | 4,200; 1,316 | 2,450; 1,226 |
| The window | Middle, two seeds: restorations' attempts | 12,800; 15,800 | 11,800; 13,300 |
| | A conduit on `-overloaded`, two seeds: bandwidth after 100 ms, % | 79; 80 | 83; 83 |

The cleanup's gain is the fall of the restored tunnels' metric times bandwidth, whose sum is about 3,750. **So the cheaper cleanup costs path length:** it now removes about 3.5% of that sum instead of 5%, and a small tunnel may keep a path that is up to a third too long until links return.
Before any cleanup, the restored paths are 1 to 3% longer than the planner's in the center, and 8 to 10% in the middle and after the loss of 80 routers.

A cut is only a set of edges, and each query tests them against the present view. So no change of bandwidth invalidates it, and it changes no result of a search.
A profile of 6,000 routers then showed that each lost link dropped the cuts and the network's diameter. Both now outlast it; that gain was not measured.

### The window

During contention, a quarter of a head-end's restorations await an answer, and at least two. The window depends on the backlog and not on the refusals, so it cannot collapse, and a Path leaves it after 100 ms.
In the center it gains nothing, since the repairs leave each head-end about three tunnels. A window of an eighth, at least one, and 300 ms saved 3 CPU s more in both cases, but slowed a site on `-tight` from 169 to 198 ms, and `-overloaded` from 303 to 383.

## What failed

| Option, in the center | Result |
| --- | --- |
| No repairs: the head-ends restore in waves by size, from 850 ms on | 71% at 2 s, and 97% at 1,800 ms with cheaper flooding and no input delay. A setup has twice the messages of a repair |
| The records of the lost links flood at once | 24% at 1,000 ms, against 39% |
| Only tunnels of 300 Mbit/s and more are repaired, with those early records | 77% at 1,600 ms, against 95% |
| Late routers delay no inputs after a failure | 99% at 2 s instead of 97%, for 12 CPU s more. With topology records on the tree, the center no longer reaches that delay |
| A cleanup ends at its first refusal | 5,000 attempts, for little over half of the gain |
| Scarcity reports below a quarter of a link, instead of a sixteenth | 97% at 1,378 ms, against 1,226 |

## Result

`sim run`, at about `9f1f9339`, with planning. No run had a violation.

| Loss | Bandwidth at 1,000 ms; at 2 s, % | 97%, ms | CPU s |
| --- | --- | --- | --- |
| Center, before | 40.8; 90.8 | Never | 123 |
| Center | 96.6; 100.6 | 1,014 | 60 |
| Center without a burst, another seed | 96.7; 100.1 | 1,127 | 48 |
| 80 routers, another seed, 28 cores | 99.8; 101.2 | 952 | 81 |
| Middle, before | 55.5; 92.9 | Never | 142 |
| Middle, two seeds | 88; 96 and 88; 90 | Never | 73 and 75, without planning |
| Middle, on four machines of 8 cores, whose routers are not those of the loss | 91.6; 89.1 | Never | 84 |

A fresh network of 300 routers lost 75 on 16 real cores. Two runs reached 97% for good at 1,606 and 1,369 ms, with 36 and 32 CPU s. The second included the return, and had no violation.

On real processes, `2291e9d6` and `f9383c67` then alternated, both with profile-guided optimization, beside other jobs. A network of 200 routers lost 50, and each group of 50 was pinned to two cores of its own.
That loss leaves room for nearly every tunnel. No run had a violation.

| Two runs each | 97%, ms | Bandwidth after 2 s, % | The survivors' CPU s |
| --- | --- | --- | --- |
| Before | Never; 1,709 | 95.1; 97.9 | 20.2; 19.8 |
| After | 884; 920 | 102.3; 101.2 | 10.2; 10.7 |

With 37 routers a core, `pomona-600` lost 80 routers on 16 cores and got them back. That run of `2291e9d6` restored 95.5% in 2 s, used 94 CPU s, and had no violation and no needless refusal.

## What stands in the way

- **Real routers are slower than the model from 0.8 to 1.2 s.** They had 81% at 1,000 ms, where the simulator has 97%. They rerouted 21,000 repairs, for 7,600 first searches.
- **In a severe shortage, the bandwidth returns and then falls again.** The middle reaches 95 to 97% at 1,100 ms. The repairs are ordered only within each router, so some tunnels of priorities 1 and 4 find the cut full, and make 4,500 preempting attempts.
  Their 1,800 victims lower the net bandwidth by 2 to 11 points, until other tunnels have filled the gaps. That needs an order across routers.
- **Frames.** In the simulated center, 459,000 frames and their wake-ups take over half of the 60 CPU s. The cleanup's 1,860 attempts still need about 60,000, because two moves rarely share one.
- **Writes of head-ends whose replicas were lost get 503.** In one run of the middle, those were 618 of 623 answers with 503. The other five had lost their new path while they were being saved.
- **After the return,** the claims for earlier paths take 63,000 datagrams within 2 s, since each goes to every head-end on its link. No change was tried.
