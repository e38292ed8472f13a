# Path search

## Problem

After a cut, the busiest routers run hundreds of searches on the critical path of a restoration whose floor is 24 ms.
Planning for all SRLGs takes about 240,000 searches. Plain Dijkstra with an early exit took 105 µs a search on 600 routers,
so 300 searches would take longer than the floor.

## Method

`build/benchmark-bin/path_benchmark WORKLOAD_DIRECTORY` places the workload's tunnels, applies its first cut and times each
kind of search. `restore` searches for each affected tunnel from its head-end, and `plan` does the same from one other router.
`request` is an ordinary tunnel, and `too_large` exceeds the widest path by 1 Mbit/s.

The machine was a shared 32-core AMD EPYC under other load. Times of one binary varied by up to 40% between runs, so only
large differences count. Expansions, the labels that a search takes from its queue and extends, are exact.

## Options

`pomona-600`, µs and expansions per search, median of three runs. Each row changes one thing from the first.

| Variant | `restore` | `plan` | `request` | `too_large` |
| --- | --- | --- | --- | --- |
| **Chosen** | 12.5, 31 | 16.2, 38 | 6.4, 11 | 8.4, 20 |
| No distance bounds (Dijkstra) | 104.5, 296 | 103.8, 296 | 87.7, 234 | 9.3, 22 |
| No probe from the source | 12.9, 31 | 16.8, 38 | 5.8, 11 | 52.6, 163 |
| Inner loop not inlined | 15.2, 31 | 28.3, 38 | 9.1, 11 | 11.7, 20 |
| 8 landmarks, not 16 | | 18.7, 44 | | |
| 32 landmarks | | 17.1, 36 | | |
| Home distances on the graph after the cut | 7.5, 12 | | 6.4, 9 | |

- **Searching backward, with exact distances from the router itself.** Restorations and detours always start at the router
  that searches. So one SPF run gives a perfect bound on the uncut graph, at 4 bytes a node.
- **Landmarks for other sources.** 16 rows of 16 bits are 32 bytes a node. They come close to the exact distances, and only
  routers that need them build them.
- **Bounds count every configured link.** Distances on the graph after the cut save 5 µs a search, but an SPF run costs about
  200 µs, and a cut arrives as 9 to 16 records, each of which would invalidate them. Not adopted.
- **The probe.** A backward search fails at once if the tail-end's links are full, but visits the whole network if the
  head-end's are. A breadth-first search from the source, one step for every four expansions, ends that case early.
- **Inlining** gained more than expected: the pruning predicate returned its verdict through memory. A comparison without
  a branch in the heap gained nothing (13.4 against 11.3 µs), and was dropped.
- **One search for all admission levels.** Preemption, drains and congestion are the high bits of the cost, so no sequence
  of failing searches precedes the one that succeeds.

## All operations

µs per call, one run.

| Operation | `pomona-600` | `pomona-6000` |
| --- | --- | --- |
| `restore` | 13.5 | 17.0 (Dijkstra: 171) |
| `restore`, caches evicted before each head-end | 16.0 | not measured |
| `plan` | 15.3 | 40.1 |
| `request` | 6.1 | 13.2 |
| `too_large` | 7.3 | 28.7 |
| `max_delay` | 67 | 19 |
| `max_hops` | 34 | 72 |
| `diverse_pair` | 29 | 161 |
| `explain` | 150 | 2,300 |
| `widest` | 263 | 3,500 |
| `loose_hop` | 520 | 21,800 |

`diverse_pair` took 182 and 2,455 µs while it listed the edges that share a risk with the first path. It now tests each edge
that the search meets.

## What remains slow

A loose hop at an arbitrary router often makes the path go out and return along one corridor. Each shared router is a
conflict that costs two searches. Two guesses about this were mostly wrong:

- Landmark bounds toward the start of each segment cut the expansions by only 12% at 600 routers and 8% at 6,000. They stay,
  because with them 99.9% of the 6,000-router queries succeed within the limit of 150,000 expansions, against 99.0%.
- Going depth-first after 4,000 expansions, not 20,000, saved under 10% and can give longer paths. Reverted.

Banning a whole overlap at once is untried.
