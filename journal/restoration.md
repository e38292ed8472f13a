# Beating herding

## The problem

3,200 tunnels reroute at once from one stale database. The target is a p99 within 2x of the floor (24 ms) on 600 real
processes. There are two separate limits: the protocol (refusals and retries), which the simulator shows without CPU
cost, and the CPU, which only real processes show. `docs/performance.md` has the current figures.

## Each measure by itself, in the simulator

The first cut of each workload, one run each (`pomona sim run`, seed 1, events up to 5.2 s). To save time, these runs used
a local patch that planned only the conduit to be cut. A p99 of 2,000 ms means that tunnels were missing after 2 s.

| `pomona-600`, floor 23.5 ms | p99, ms | Attempts | Planner's bandwidth | Metric ratio |
| --- | --- | --- | --- | --- |
| Conventional: timed retry with jitter | 2,000 | 4,347 | 78% | 0.97 |
| Detours alone | 2,000 | 5,094 | 98% | 1.02 |
| Feedback alone (replies and scarcity reports) | 82.8 | 7,134 | 100% | 1.00 |
| Plans alone | 26.9 | 3,216 | 100% | 1.01 |
| Reply feedback and detours, no scarcity reports | about 330 | | | |
| Feedback and detours | 29.6 | 3,278 | 100% | 1.04 |
| **All three** | 26.5 | 3,200 | 100% | 1.01 |

| p99, ms | `-tight`, floor 28.3 | `-overloaded`, floor 26.7 |
| --- | --- | --- |
| All three, no scarcity reports | 35.2 | 1,069 |
| Feedback and detours | 77.5 | 215 |
| **All three** | 36.1 | 411 and 499 (margins of 3% and 2%) |

## Scarcity reports

Wrong guess: reply feedback and detours would reach about 35 ms, as the model had it. They gave 330 ms. I first suspected
head-ends that found no path and waited for feedback to expire, but a trace showed not one failed search. Small tunnels made
10 to 19 attempts: some twenty parallel links around the cut were full, and each head-end and each detouring router found
them one refusal at a time.

Flooding those links sooner would wake all 600 routers for each. So the owner's report rides in frames that carry
signaling anyway. That one change took 330 ms to 30 ms without plans, and a cut during a burst on `pomona-60` from 22.8x
to 1.1x the floor. In the same commit, a nearly full link became urgent for flooding when its free bandwidth halves or
doubles; I did not measure that part by itself.

## Diagnosis

A hint belongs to one conduit, and a failed link may lie in three. Taking the SRLG that explains the most failures, after
a wait of up to 5 ms for a second one, picks the right plan for 97 to 100% of tunnels. After a router kill it picked a
conduit, and 30% of the tunnels followed hints through the dead router. Suspecting the router took that case on
`pomona-60` from 2.5x to 1.8x the floor, and its metric ratio from 1.09 to 1.02.

## What plans cost, and why they are on

Real processes on a quiet 32-core machine, at `588eb52`, the first 17.5 s of `pomona-600` and the first cut of the
others, three runs each. The first run without plans met a busy host, and is the slowest.

| | With plans | Without |
| --- | --- | --- |
| `pomona-600` p99, ms | 88 to 95 | 109 to 134, and 216 and 427 in the first run |
| `-tight` p99, ms | 192 to 212 | 422 to 450 |
| `-overloaded` p99, ms | 737 to 947 | 1,058 to 1,448 |
| CPU of the `pomona-600` run, s | 265 to 280 | 204 and 211, and 368 in the first run |
| PSS for each router, MB | 4.7 | 4.4 |

With CPU cost, plans win everywhere, also on `-overloaded`, where the simulator prefers to do without: they save 2,500 to
8,000 detours and their messages. An idle network plans nothing. Planning at first took 63% of a simulated overloaded run,
and 8 cores at ten times the usual churn. It now waits for changes to settle, tolerates drift up to the plan's spare
room, sends no hints for a conduit whose tunnels contend for nothing, and has a budget.

A margin of 1% left one cut's weighted p99 at 58 ms after churn; with 3% and the settling rule it was 29.5 ms. On a
160-router overloaded network, one run each, margins of 1%, 2% and 3% restored between 95% and 100% of the planner's
bandwidth with no clear order. The default is 2%.

## What limits real processes

The protocol is at 1.1x the floor. Real processes are not, because all 32 cores are busy from the cut until the last Resv.
The slowest 1% spend about 25 ms on the notice, nothing in queues or retries, and 60 ms on one successful Path and Resv.

**Roofline.** A tunnel needs about 25 hops in sequence: notice, Path and Resv. The cut makes about 22,000 wake-ups and
20,000 writes, at 110 to 150 µs of CPU for each wake-up on these virtual machines (`event-loop.md`): 2.5 s, or 78 ms
of 32 cores. Reaching 48 ms needs under 1.3 s. The bare cost of waking a process for one message, 55 to 70 µs, would
already use 1.2 to 1.5 s for that many wake-ups. So it takes fewer wake-ups, and every way of getting them that we tried
adds waiting to each of the 25 hops.

Tried at `6194183` with static libraries: three cuts in each run, one run for each row. The host's speed drifted by 30%
between runs, as the repeated rows show, and no variant stands out from that. None was adopted.

| Variant | p99 of the three cuts, ms |
| --- | --- |
| Unchanged | 77, 95, 116; 71, 59, 78 |
| The same addresses in every process (A), to share branch predictor state | 79, 84, 99; 118, 88, 113 |
| Topology records ride only in signaling frames for 45 ms (H) | 126, 137, 99 |
| A and H | 92, 73, 114 |
| A, and 0.6 ms of sleep between busy slices | 86, 88, 108 |
| A, H, and 1 ms of sleep | 66, 57, 77 |
| A and mimalloc (PSS 6.2 MB) | 90, 85, 116 |
| A, H and `SCHED_BATCH` | 67, 55, 86 |
| A, H, `SCHED_BATCH`, mimalloc and 0.3 ms of sleep | 70, 58, 81 |
| A, H, and larger glibc caches | 68, 64, 89 |

Not tried: sending the notice and the Resv straight to the head-end, which would need a data plane; backups signaled in
advance, which reserve capacity.

## Overload

Half of the bandwidth has no room, and the target of 6x is missed even in the simulator. Four fifths of the restored
tunnels follow the plan, and the median is 21 ms. The tail is made by preemption: about 200 victims free their whole
paths, far from the cut, and the tunnels that are down learn of those holes from the next bandwidth round and race for them.
Each such late success counts in the p99. Leaving those tunnels down would improve the figure and harm the customers. The
routers restore about 1,850 tunnels where the planner restores 1,010, with 103% of its bandwidth.

Unplanned tunnels first waited 25 ms and could detour. On real processes the planned ones were still being signaled by
then, so the wait is now 80 ms, without detours. That cut the detours from 8,800 to about 600 in the simulator, together
with scarcity reports; on the 160-router network the p99 got worse (96 ms to 196 and 527 ms, in single noisy runs).

The final runs suggest that this was a wrong guess. On real processes the first cut of `-overloaded` had a p99 of 737 to
947 ms at `588eb52`, and 1,085 to 1,254 ms at `ce5dbee`. Other changes lie between those commits, so the wait should be
measured by itself.
