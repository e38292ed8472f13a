# The size of the core

The restructuring was meant to leave `src/core` smaller than in 0.2.1, apart from new features. **It did not: without them the core is about 5% larger.**

## Counts

Counted with `grep` over the `.cc` and `.h` files, at `6818647` and `ac199180`. Members are those declared in headers. The second column includes the new features.

| In `src/core` | 0.2.1 | 0.3.0 |
| --- | --- | --- |
| Lines | 29,610 | 42,290 |
| Named durations | 128 | 210 |
| `bool` members | 185 | 245 |
| `TimePoint` members | 149 | 238 |
| Lines that read `context.lag` | 30 | 0 |
| Lines of `setup_engine.cc`; of `state_selection.cc` | 958; 380 | 441; 261 |
| Invariant checks in `tunnels`, `signaling` and `restoration` | 1 | 10 |

The counts of each restructured area, before any feature was added to it, are in [head-end-states](head-end-states.md#counts), [hop-states](hop-states.md#counts),
[scheduler](scheduler.md#counts) and [log-states](log-states.md#counts).

## Where the lines came from

The twelve largest commits that only restructure add 1,590 lines together, and no commit removes more than 85. The other 11,100 lines are mostly features, speed work and bug fixes.

The estimate had been at least 700 fewer lines. It assumed that flags and waits were the bulk, but most branches are fixes of earlier bugs, each with a scenario that needs it.
Explicit states renamed and grouped those branches, and each new class added about 40 lines of declarations.

## What could still go

| Option | Lines, estimated | Why not |
| --- | --- | --- |
| Delete unused names | 0 | A search for names that a header declares and nothing in `src` uses found none in the core |
| Merge `LogOwner` into `RequestLog` | 145 | One class of 540 lines with two jobs |
| One struct of references to all parts of the head-end | 130 | Any part could then call any other |

These reach a sixth of the gap, and make the code harder to change. The rest would have to come from removing behavior, such as the support of links under 2 Mbit/s.
