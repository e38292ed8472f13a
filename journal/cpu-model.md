# The simulator's CPU model

## Problem

With a core for each router, the first cut of `pomona-600` takes 1.1 times its floor. Real processes on 32 cores took 3.0
times. Peak load and growth are bound by shared cores, and real runs of 6,000 routers need a cluster and do not repeat.

## Options

| Option | Outcome |
| --- | --- |
| Charge each slice its measured thread time | Rejected: a seed would no longer determine a run, and the simulator's caches are not the daemon's |
| Count wake-ups, frames, bytes and work units | Chosen |
| Hold a slice's whole output until its end | Rejected: a query inside the slice would see a state whose events come later, and a kill could split the two. Only frames are held |
| A fair scheduler with preemption | Not built: slices are short and yield, so a first-in, first-out queue is close |

## Calibration

Small test programs on 32 cores gave 55 to 70 µs for waking a process for one message, and 17 to 21 µs for a TLS frame
without a wake-up. The model charges 45 + 3 + 20 = 68 and 20 µs. A search step costs 0.25 µs. The costs of a byte and of a
storage write are estimates.

With those values and no fitting, one cut of 3,750 tunnels of `pomona-600` had a p99 of 60 ms and cost 2.5 s of CPU time in
500 ms, and the burst took 192 ms. Real processes of 0.1.0, whose restoration protocol is the same, took 66 to 71 ms for
their first cut, 1.9 s of CPU time until the p99, and 200 ms for the burst.
