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

## Calibration for repairs

Those values predicted half of what repairs take, because small test programs have warm caches. [repair-cost](repair-cost.md) has the unit costs of 600 processes: 43 µs for a frame at both ends, 31 for a
wake-up, and 11 for a message of about 170 bytes and 4 work units. I rounded them up, since the model leaves out the head-ends' uncharged work, and tried a costlier set too.

The figures are p50 and p99 in ms, for `pomona-600` on 16 cores, with the busiest element of each kind. Each is one run, and the real ones shared their machine with compilers.

| Wake-up, frame, byte and work unit, µs | Link | Conduit | Site |
| --- | --- | --- | --- |
| Real processes; another run on a busier host | Not run; 25, 34 | 41, 63; 65, 168 | 110, 310; 225, 577 |
| 45, 10, 0.025, 0.25 | 15, 21 | 22, 36 | 53, 169 |
| **30, 25, 0.05, 0.5** | 22, 30 | 38, 70 | 122, 558 |
| 45, 30, 0.06, 0.5 | 26, 37 | 47, 88 | 258, 639 |

The second set is now the default of `sim run --cores`. It was fitted and checked on the same three failures, on one Xeon. A site's tail depends on whether its repairs outlast the repair window, so it is only
good to a factor of two. Scenarios and fault exploration keep the first set, which they scale themselves, so that their seeds keep their meaning.

The first-in, first-out queue was also too kind while the kernel starved the busiest routers. The daemon now yields so that its turns are in that order.
