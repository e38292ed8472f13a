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

The [liveness thread](liveness-thread.md) is the likely cause, but no run has isolated it from the other corrections.
