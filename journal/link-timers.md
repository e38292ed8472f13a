# Timers for each link

## Problem

A silent cut took 800 ms. Shorter timers applied to all links of a router, and shortened everything else that derived from `hold_time`: the wait of catch-up for replicas, the replacement of LSPs,
the tick with its ages and digests, and the send window, so that repairs took up to twice as long.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What do short timers shorten? | The lease; a second timer beside it | A second timer, as BFD is beside an IGP's hellos. The lease and all that derives from it keep 200 and 800 ms, and so does the tuning for overload. The second timer can only end an adjacency early, so it may count from a frame's arrival. A lease counts from its echo, which took a round trip from its slack |
| How does a late router ask for time? | BFD's poll sequence; a hold time in every frame, as in IS-IS | The latter. It needs no state, and a lost datagram cannot leave the ends in disagreement |
| A peer that is busy with signaling | Limit the signaling in flight; extend the timer by it | Extend. The limit slowed the repairs that fast timers are for |
| Ages in the further keepalives | | None. Evidence needs them only every 200 ms |

## Why the defaults stay at 200 and 800 ms

`lab run workloads/pomona-600` on 16 cores that compilers also used, one run each:

| Timers, ms | Adjacencies lost without a fault | p99 of the silent cut, ms | Idle cores |
| --- | --- | --- | --- |
| 200 and 800 | Not run again | 790 to 1,070 earlier | 0.8 to 1.0 |
| 100 and 240, with the mistake below | 60 | 347 | |
| 100 and 240 | 0 | 470 | 1.5 to 2.1, under twice the outside load |
| 25 and 75 | 21, from the initial load on | 491 | |

With 60 routers on one core, both settings lost none, and the silent cut took 328 and 370 ms.

- One clean run does not show that 240 ms never loses an adjacency. A router announces a longer time only after it has been late, so its first stall of 140 ms ends its adjacencies.
- The fault exploration requires an adjacency to survive a sudden queue of up to 250 ms. That is a silence of 350 ms, so it contradicts a detection within 300 ms.
- On a busy machine the lag lengthens the timers, as intended, so the targets of 300 and 100 ms were missed even with those settings. A quiet machine was not measured.

So short timers are for the links that ask, and no default follows the round trip yet. A faster default needs a quiet machine's measurements, and a decision on the sudden queue.

**A mistake.** The grace for a router's own lag also fell at once. A router previews its waiting keepalives only for a link that is about to expire, and the grace fell after that preview. So it ended several adjacencies at a time,
whose keepalives it held. A lower grace now applies from the next arrival.
