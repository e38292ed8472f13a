# Congestion relief

## Problem

The owner of a congested link knows its tunnels, but not which of them have another path. It should remove 95% of what a
central planner could within 1 s, move at most 1.5 times the planner's bandwidth, and move no tunnel more than twice in
5 minutes of 5% load noise.

## Method

`build/benchmark-bin/hot_spot_benchmark WORKLOAD_DIRECTORY` places the initial tunnels in the simulator and loads the
directions around one router. Times are virtual, and do not include the CPU time of searches. There is no churn.

## One hot spot

No tunnel went down in any run.

| Workload and options | Congested directions | Removed in 1 s, of the planner's | Time to 95% | Moved bandwidth, of the planner's |
| --- | --- | --- | --- | --- |
| `pomona-600 --directions 80` | 58 | 99.9% | 222 ms | 1.09 |
| `pomona-600 --directions 80 --peak-percent 90 --seed 2` | 65 | 102.3% | 106 ms | 1.10 |
| `pomona-600 --directions 150 --peak-percent 70 --seed 4` | 64 | 100% | 312 ms | 1.17 |
| `pomona-600-tight --directions 70 --peak-percent 60 --seed 3` | 23 | 100% | 57 ms | 1.15 |

The planner is greedy too, so the routers can remove more than it does.

### Widening

An owner that asks for exactly its excess needs a round trip for each decline. So it asks for a multiple as time passes, up to
the ratio of declined to moved bandwidth. Declines were expected to be the main delay, and they are not: the first run above
gives identical figures without widening, and with widening from the first millisecond.

It stays for links on which nearly every tunnel is pinned. With 499 tunnels that decline after 30 ms and one that can move,
asking one at a time would take 15 s; a unit test reaches that tunnel within 1 s. The first 300 ms are exempt because
widening can move more than needed.

## Noise

`pomona-60 --directions 30 --noise-percent 5 --samples 290`:

| Measure | Moves | Most moves of one tunnel | Excess at the end, Mbit/s |
| --- | --- | --- | --- |
| Neither | 2,708 | 49 | 3,730 |
| Admitting moves against the recent peak load | 830 | 8 | 11,465 |
| Holding a moved tunnel while the load stays within noise | 908 | 1 | 13,869 |
| **Both** | 722 | 1 | 13,157 |

Only the hold bounds the moves of one tunnel, and the peak saves a further 20% of all moves. The price is a remaining excess
of 3% of the initial 410,486 Mbit/s, against 1%. A fixed margin above the peak was not built: under a constant load it would
leave room unused that the planner uses.

In all four rows a load drop within noise starts no reoptimization. Otherwise every sample would start a pass over all tunnels
of the network.

On `pomona-600 --directions 80` with the same noise, there were 1,728 moves and no tunnel moved more than twice.

That did not hold on real processes: see [the third move](#the-third-move).

## Real processes

`pomona-600` on 32 cores, at `e14b4bf`. The hot spot is around the busiest router in every run; the seed selects the churn.

```sh
pomona workload generate workloads/pomona-600 --keep-tunnels --phases hot-spot,drain OPTIONS --output hot-spot
pomona --lab lab lab run hot-spot --fresh --keep --report report.json
jq '.congestion.episodes[0], .drains, .tunnel_outages' report.json
```

| `OPTIONS` | Congested directions | Time to 95% | Removed in 1 s, of the planner's | Moved bandwidth, of the planner's | Last move | Drain: tunnels, time |
| --- | --- | --- | --- | --- | --- | --- |
| `--hot-spot-directions 80 --churn 0 --seed 1` | 61 | 399 ms | 100% | 1.13 | 686 ms | 3,837, 485 ms |
| `--hot-spot-directions 80 --hot-spot-load 90 --seed 2` | 73 | 594 ms | 99.95% | 1.13 | 1,185 ms | 3,907, 558 ms |
| `--hot-spot-directions 150 --hot-spot-load 70 --seed 3` | 97 | 410 ms | 99.96% | 1.20 | 1,148 ms | 3,958, 403 ms |

No head-end reported a tunnel down at any time of any run, and no tunnel remained on the drained conduit. The load is constant for 12 s.
The first run has no churn, so the checker compared all database digests 10 s into it. No run had a violation, and an audit that shares
no code with the product found nothing afterwards.

### The third move

`--phases noise --hot-spot-directions 80` congests 62 directions and adds 5% noise for 5 minutes, with 20 requests a second.

| Rule | Run | Most moves of one tunnel under load |
| --- | --- | --- |
| The owner's hold alone | 22 s of noise | 3, for 8 of 4,657 moved tunnels. A 5-minute run counted 4 with the final return |
| A head-end also declines a third move within 3 s, and the owner also holds a tunnel that arrived before the load | 80 s | 3 |
| **The head-end declines a third move within 3 s, or within 5 minutes if the request says that noise caused it** | 5 minutes | **2** |

The simulator had hidden the first failure, because it sets all loads at one instant. On real processes they arrive at different times.
A tunnel leaves the first loaded link, and its new path has the next one. The owner's hold does not apply, since the load did rise beyond noise.

The second rule failed through churn. On `pomona-60`, with the first loads 4 ms apart, no tunnel moved three times without churn. With churn 8 did, each
after a resize that followed its second move. A resize that takes another path leaves the owners' records behind. Only the head-end knows every move of a tunnel,
and only the owner knows whether its load changed by noise. So the request carries that fact, and the second rule's extra hold was removed.

A limit of two moves in 5 minutes for every request was not built: a tunnel would then stay on a link that a new hot spot congests. The limit
within 3 s has that cost on a smaller scale. If no other tunnel can move, the link stays congested until its next trigger.

The last run had 6,108 moves away from congestion, and no tunnel went down. After the first second, no episode left more than 14,391 Mbit/s of excess, or 0.3% of the
initial 4,292,441. Its lab directory was in memory, because a disk stall had voided an earlier run of the same code: the driver fell 80 s behind, the
noise lasted about 318 s, and the most moves were 3. The same rule gave 2 on `pomona-60` for 5 minutes, and in the simulator on `pomona-600`, both with staggered loads.

## The controls, by hand

On a `pomona-60` lab: the four feed patterns, preemption, each constraint, overlapping drains across a restart with an empty disk, `lab apply` and SIGHUP.

- `tunnel add --exclude-srlgs` accepted a misspelled SRLG, and so excluded nothing. `add` and `set` now check names as `apply` does.
- The prediction of a drain used the planner for cuts, which releases every affected tunnel first. A tunnel that cannot leave keeps its
  reservations, so drains have their own planner, which also names the reason.
- A refused `lab apply` that removes a router first takes down those of its links that could be emptied, and then restores them. No tunnel went down. This was left as it is.

## A link that stays congested

A round started only from a changed load or an external event. A tunnel that had been placed on a loaded link for lack of another path stayed there after that path became
free, for as long as the feed repeated one value. A feed with 1 Mbit/s of noise moved it.

| Option | Result |
| --- | --- |
| Count an equal sample as noise | Misses a load that is set once, without an expiry |
| Start a round on each bandwidth record that frees something | Under churn that is several rounds a second, each with one search for every tunnel that cannot move. It also misses a changed constraint |
| **A round every 20 s on each congested direction** | One timer, which replaces the 30 s rule for noise. With the TED's lag and one round, a tunnel moves within 30 s |

Moves still stop: each lowers the total excess, and nothing in a retry raises it. A retry counts as noise, so a tunnel moves at most twice in 5 minutes. It has no repeat
after 1.5 s, since the next retry covers a stale TED. The cost is one request and one search in 20 s for each tunnel on a link that cannot be relieved.

The timer alone broke P4 in 12 of 77,213 seeds: the last change freed a path, or put a tunnel on a loaded link, and the move came 10 to 14 s later, during the audit.
So one more retry follows 2 s after the last rise of the link's excess by a reservation, or the last bandwidth increase in the TED. Each such change postpones it,
so continuous churn adds no round; the worst case is changes just over 2 s apart. All 12 seeds pass with it. A shorter period was rejected untried, because it costs
searches in a quiet network too. The 20 s timer stays for churn, and for changes that the owner cannot see, such as a relaxed constraint.
