# The window, the batches and the slack of repairs

## The problem

The [time budget](time-budget.md) showed saturated cores, and a cliff when repairs outlast the fixed window of 110 ms. Failures that had never been timed showed two more cases, in the simulator with 32 cores:
a link of Kdl took 216 ms, and a router of Cogentco 619 ms, at floors of 38 and 190 ms.

**Frames cost the time, not messages.** With call stacks, `Signaling::handle_batch` has 10% of a conduit's samples and the head-ends 5%, without their allocations. Most of the rest is spent for each frame or slice.
A conduit sends 6,600 frames over 1,770 link directions in 30 ms: 4,470 with RepairResvs, 1,090 with only teardowns, 450 with ages and 250 with Splices.
With one frame for each direction, the transport would take 2.4 ms of 32 cores, far below the link delay of about 17 ms.

## Each change's own gain

The simulator with `--cores 32`, forked after the initial load, one run each, p99 in ms. It charges 0.05 µs for a byte, which flatters the first row. Rows have different bases, so they do not add up.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A batch lists each link once, and each known failure crosses a link once | Conduit; Kdl's link | 32.5; 216 | 28.1; 142 |
| Paced batches | Kdl's link | 142 | 85 |
| The old segment of a planned repair is released after the repairs | Conduit; site | 28.1; 60.2 | 27.1; 54.2 |
| Slack, at most 21 ms for the conduit and 25 for the others | Conduit; site; conduit in the burst | 27.0; 52.7; 50.9 | 25.2; 50.5; 50.2 |
| A second failure renews the window, with the first and third rows | Second conduit after 50 ms | 136 | 53 |
| Repairs that wait for a core renew it | Site in the burst | Over 190 | 93 |
| A rerouted large tunnel searches its whole path | Second conduit: weighted metric; p99 | 730; 56.5 | 681; 59.8 |

**Pacing.** A router handles a whole batch before the next router can start, so 1,200 repairs cross 40 routers in 40 times the batch's time. Smaller batches overlap, but on `pomona-600` each one is a further wave of frames.
So a batch is bounded by its messages over all hops, which leaves a conduit of `pomona-600` about one batch for each router.

**Slack.** On saturated cores a uniform wait cannot help: the run queue already is one. Only repairs that are not the slowest can wait for free. A router holds them only if a frame has just waited for its core, so routers with their own cores never do.

**Held teardowns** leave hops that a second repair can join. That race existed before, and ended in the timeout of 200 ms. The teardown now names the lost link, and a hop whose route no longer has it sends the second repair on.

## Real processes

32 EPYC cores, alternating with the parent commit `7fff6a12`, p99 in ms. The window could still last 210 ms, and it is now limited to 140. No run broke a promise.
The host was not quiet: the steal time was 65, 67 and 104 s before, and 240, 235 and 10 s in the runs after, which were twice as long.

| Failure | Before | After |
| --- | --- | --- |
| Conduit | 35, 33, 32 | 35, 33, 29 |
| A second conduit 50 ms later | 108, 83, 103 | 90, 81, 73 |
| Its metric ratio | 1.20 | 1.13 |
| Site in the burst, later in the same network | 261, 79, 110 | 115, 118, 86 |
| Kdl with 20,000 tunnels, the busiest link | 117, 114, 139 | 182, 101, 95 |
| 200,000 tunnels, a conduit with 27,900 | Not run | 186, 177, 156 |

Only the second conduit's metric ratio is clearly outside the earlier range. The single conduit shows no gain, although the simulator predicts 24 ms: so slack and held teardowns are not confirmed on real processes.

**What it costs.** Around the two conduits the slowest request went from 108 to 123 ms to 165 to 178 ms. Routes on Kdl converged after 195 to 285 ms instead of 162 to 169.
The limit of 140 ms keeps the window itself within the guard on requests. Repairs that last longer meet the flooding again, and that was not measured.

## What failed

| Option | Result |
| --- | --- |
| Plans with a hop cost of 70% and a stretch budget of 5% | 2% fewer RepairResvs. The hops come from the topology |
| Deadlines on a clock that starts at the failure | The conduit took 22.4 ms with 4,060 frames, against 25.2 with 4,680 for slack, which misses the time within each slice. A renewed window shifts that clock, and a site then took 116 ms |
| A slack of at most 25 ms for the conduit | 28.5 ms. The limit is 20 |
| Exact searches also at the router after the failure | A router's loss went from 28 to 35 ms, for 2% of the metric |
| A shorter window, for the requests of a wave | The slowest still takes 330 ms. The wave alone needs about 20 cores, so what has waited drains slowly |

A search after a failed link now counts as four, because repairs circled a lost region of 150 routers. Its gain was not measured.

## A late start with arrival times

The daemon knows when a frame was due only on links within one machine. `CpuModel::reports_arrival_times` models that, for `sim run` and for the meshes of the exploration.
With it in every CPU model, seed 1114953 failed: about 75 routers start on one core, and at the audit 2.2 s later one replica has not caught up. The same seed passed without it.
Arrival times change the measured round trips, but the trace does not show why that delays the replica. To reproduce it, set the field in `draw_cpu_model`; a later change of timing may hide it.

## What stands in the way

- A conduit still sends 4,300 frames, and each costs about 100 µs. Either its deadlines need a clock that all routers share, or a frame must become cheaper.
- A site's bypasses have 9.7 hops, and 15% of its tunnels start on a conduit's plan. On Cogentco, each neighbor of a lost router follows the plan of its own link, and 9,300 tunnels need 9,200 reroutes.
- A PathErr that is in flight on a link when that fails is lost, and the router before the link waits for its timeout.
- Tunnels with explicit hops or a diverse partner still wait for their head-end.
- In one simulated run, 5 s after a router's return, its links had 91% of their former tunnels, but only 76% of those that it had carried had their former metric. The cause is not traced.
