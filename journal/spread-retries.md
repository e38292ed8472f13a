# Retries that spread over the links with room

## Problem

A conduit's cut in the burst of 5,000 on `pomona-600-tight` kept 32 cores busy for over 3 s. A temporary line printed each state of each setup. The requests made 27,000 attempts, and were refused by over 800 different links.
On `-overloaded`, the restorations of one cut made 10,000 attempts for about 1,000 successes.

The [first guess](head-end-waits.md#real-processes) was stale bandwidth records. The traces showed another cause. About 1,500 requests must cross one cut of the network, whose links together have about enough room.
All choose the path of least metric that still fits, its narrowest link admits about 30, and the others all choose the same next path. So each round trip fills one path.

**Limit.** One attempt for each request, and a second one for the half that meets a full link: 7,500.

## Options

A simulation of 600 routers takes five minutes, so the options were first compared in a model of 60 lines: the same topology, tunnels and burst, 3 ms for each hop, records every 200 ms, feedback and scarcity reports, and no preemption.
It has the same symptom. Each figure is one run. All variants admit 2,350 to 2,400 Gbit/s.

| Variant | Attempts | Messages, thousands | Last verdict, ms | Mean hops; metric |
| --- | --- | --- | --- | --- |
| Unchanged | 35,700 | 588 | 3,196 | 9.3; 508 |
| Records every second | 45,000 | 758 | 4,727 | |
| **Records every 10 ms, without delay** | 27,800 | 385 | 1,502 | |
| No scarcity reports | 46,600 | 755 | 3,783 | |
| A reply lists all links of each router that it passes | 36,700 | 590 | 2,932 | |
| A random backoff of up to 200 ms | 22,200 | 376 | 3,668 | |
| A retry waits for the next records | 29,200 | 363 | 5,225 | |
| A fixed cost for narrow links | 17,500 | 319 | 1,770 | 9.6; 565 |
| A random cost for narrow links | 13,800 | 266 | 1,718 | 10.6; 595 |
| Detours for each retry | 12,500 | 267 | 1,249 | 10.6; 558 |
| A random cost, which is 0 on wide links, and detours | 10,100 | 213 | 935 | 11.3; 594 |
| **And a cost of 0.3; 1 mean metrics for each hop** | 9,900; 10,000 | 193; 186 | 903; 846 | 10.8; 613 and 9.6; 600 |

Even a current database removes only a fifth of the attempts. The setups must choose *different* paths.

**The price is the metric** of the requests that have lost two races: a sixth more over the whole burst on `-tight`, where 4% more requests fit, and 2% on `pomona-600` after a site's loss. The hops, which take the capacity, hardly change.

## Decision

After two links have refused it, a request, a restoration or a reoptimization adds `SpreadCosts` to its searches, and a request's Path may take detours. A detour always has those costs.
One refusal may only show an old record, and `apply --dry-run` and `plan` model paths of least metric. For the same reason mandatory moves do not spread: with them, `RandomPredictions` found a wrong prediction of a drain.

## Real processes

600 processes on 32 quiet cores, with the trace, one run each, and the costs from the first refusal on.

| `-tight`, a conduit 20 ms into the burst | Attempts of requests in 2.6 s |
| --- | --- |
| Unchanged | 27,000 |
| Random costs | 19,400 |
| **And detours** | 11,600 |
| And no scarcity reports | 17,000 |
| And a first Path never waits at a full link | 12,600 |
| And feedback lasts 1 s, and late routers skip no urgent round | 11,800 |
| And no cost for each hop | 10,900, and 9.3 hops instead of 8.0 |

On `-overloaded` the restorations' attempts fell from 10,100 to 6,700, and the initial load's CPU time from 339 to 291 s.

## The head-end's budget

Received signaling is charged to a slice, so a head-end beside a failure had none left: it took **one** lost tunnel down in each slice, and searched for none until all were down. On a saturated machine its slices were 30 to 200 ms apart.
That explains the violations of P3 after a site and a conduit on 16 busy cores. The tunnels already *read* down, but their events came up to 1.5 s late. In one further case that was read, the report was in a slice that began in time, and the router's next slice came 190 ms later.
So 200 tunnels now go down in each slice, and restorations have 2 ms of their own. The same failures on 32 quiet cores then broke no promise, in one run.

## The cleanup after a cut

The moves that shorten repaired paths race too. After a quiet cut on `-tight` they made 13,400 attempts for 2,670 moves. With the random costs they make 6,700 for 2,530, and the metric ratio after 10 s is 1.02 either way.
Ending a move after two refusals took 5,000 attempts for only 1,740 moves, and was not adopted. Each figure is one run on 32 quiet cores.

## The initial load

The guard compares it with `6818647`. Three networks of 160 routers and 10,000 tunnels with a planned capacity of 0.5, in the simulator with 32 cores:

| | Refused requests | Refused Gbit/s, of about 6,200 |
| --- | --- | --- |
| `6818647` | 728; 178; 789 | 137; 92; 176 |
| With the random costs | 746; 261; 1,075 | 136; 75; 148 |

So more bandwidth is admitted, in up to 3% fewer tunnels. No refusal was needless. The load goes largest first, so each further large tunnel that fits probably takes the place of many small ones.

## What stands in the way

With the adopted rule, the burst makes 13,900 attempts, and nine in ten of its acknowledgments come within 1 s. The last comes after 3.1 s, and 5 requests time out. The cores stay saturated.
From 600 ms on, about 1,000 requests remain for a cut that is full. They send **30,000 ledger queries**, because each refusal and each preemption asks every owner of that cut, and head-ends share none.
The [poll](topology-poll.md) could carry those ledgers, for about a tenth of the messages and up to 100 ms more for each round. That is not built.
