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

The limit of two moves is measured, not guaranteed. A tunnel that crosses several congested links leaves all that its head-end
knows of in one move, but may be asked again by one that it could not yet see.
