# What the corrections after 0.3.0 cost

## Problem

The corrections after 0.2.0 doubled the slow restorations, and nobody noticed. So each batch of corrections in the core now alternates with the release, on 32 cores that run nothing else.

```sh
make build
pomona workload generate workloads/pomona-600 --seed 6101 --phases conduit:quiet,site:quiet,conduit:burst-20,router:burst-20 --output matrix
pomona lab run matrix --fresh --report report.json
```

## Runs

Each cell has the p99 restoration time in ms of three runs, in their order. No run had a violation or lost an adjacency without a fault.

| Commit | Conduit | Site | Conduit in the burst | Router in the burst | CPU s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 31, 36, 41 | 80, 70, 59 | 49, 50, 55 | 60, 66, 52 | 498, 510, 486 |
| `c728e622`, just after the liveness thread was enabled | 49, 45, 49 | 151, 122, 135 | 97, 88, 89 | 94, 90, 90 | 565, 559, 555 |
| 0.3.0, again | 40, 31, 35 | 72, 73, 74 | 47, 40, 46 | 56, 42, 52 | 478, 468, 498 |
| `3f9678bb`, in which the loop wakes no thread during a repair window | 39, 38, 33 | 78, 96, 91 | 53, 58, 60 | 74, 70, 72 | 555, 564, 553 |

The [liveness thread](liveness-thread.md) is the likely cause, but no run has isolated it from the other corrections. Its three later changes were not timed one by one.
The medians of the slow cases remain 25 to 38% above the release's, and the CPU time 16%. The next step is to bisect, and to profile the router's loss in the burst.
