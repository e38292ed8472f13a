# Explicit hop states

## Problem

A hop's state was a phase, a claim state, three booleans, two owning pointers and the sentinel link `kLostLink`, which stood for a lost link on either side.
`kNoLink` meant both "head-end" and "tail-end". No class owned the wait for a repair: `Signaling` kept the hops, `Restoration` kept their two timers, and lists of LSP IDs passed between them.
Each lost link scanned every hop. Signaling and restoration had one invariant check, and no unit test of a repair.

## Decisions

| Decision | Alternative, and why not |
| --- | --- |
| Two variants, one for each side. A state holds its link and its own fields | One variant for both sides needs a state for each possible pair. A link beside the variant would again be valid only in some states |
| Only `HopTable` assigns a state. It checks the transition and updates the index by link, so every change of a label table entry is one of four calls | Public fields let the index drift |
| States share base structures (`OnLink`, `Unconfirmed`, and `upstream::Bound` for `Merging`), and `find_state` matches a base | One visitor for each field |
| `HopLifecycle` has the transitions that setups and repairs share: they change the ledger, the evidence and the outboxes together | `SegmentRepair` as a friend of `Signaling`, which would have separated nothing |
| `SegmentRepair` asks the TED for a route's delay through `TransitRouter`, which also routes detours | `SegmentRepair` above the TED: the batch handler below it must interleave repairs with the other messages |
| Checks cover only what no peer can cause: transitions, a reservation under every bound label, and no hop on a link without an adjacency | A check that a hop's links match its route. A Resv's recorded route comes from the peer, so bad input would abort the router |
| The index by link is a `btree_set` of labels | A hash set needs a sort to keep the order of messages, on which equal traces depend |

Writing the last check showed that a hop whose two links are the same one, which only a faulty peer can cause, would keep a link without an adjacency. Such a hop now ends with that link.

The restructuring alone gave equal traces for 597 of 600 seeds. In the other three, a probe that ends at a broken hop no longer carries the sentinel. The move of the datagram forwarder gave equal traces for 200 of 200.
Exploration still detects each of the ten mutations of signaling and restoration, by seed 426 at the latest. The two that skip admission also remove the new check, so that they go on testing the independent checkers.
5,422 random inputs of the link frame fuzzer, built without sanitizers, reached no check.

## Timeouts

Both timeouts were 200 ms, plus the old path's round trip for the broken hop, while each late router may hold a message for 200 ms. With every router running 1 ms in 101 ms, a repair over a bypass of five links timed out,
and the tunnel was still down after 1,515 ms. It is now repaired within 707 ms, and never reported down.

- The broken hop does not know the bypass, so it allows for twice the old route's links plus eight, at most 1.9 s. A router that runs on time waits as long as before.
- The merge point knows the bypass. It takes the round trip from the Splice's age limit, which costs no lookup in the TED and includes undeclared delay. Each attempt has its own deadline.
- The old wait polled its LSPs to notice progress, and saw it only at the deadline, so that any progress nearly doubled the wait. The three messages that end a broken hop now record their time.
- A timer only names a label to check, and the deadline is in the state. So nothing cancels a timer. Timers are rounded up to 10 ms, or each LSP's RouteUpdate would have its own frame.
- The reservations on a failed link are released under the work budget, since nothing can use that bandwidth. This replaced a second way of breaking hops, for links with over 4,096 of them.
- A wrong guess: that the PathErrs of LSPs without a repair could take the ordinary budget. A head-end then reported 2,000 of 6,000 tunnels down after two slices, so the timers may take the budget of eight.

The p99 in ms on `pomona-60` in the simulator, one run each, before and after only this change. Of 24 failures, those that differ by more than 3 ms:

| Failure | Before | After |
| --- | --- | --- |
| Busiest router, quiet | 30 | 40 |
| A conduit, 50 ms after the busiest conduit | 441 | 323 |
| The same after the busiest site | 435 | 313 |
| The same after the busiest router, and after a random one | 260, 239 | 278, 251 |
| The busiest site, with a conduit 50 ms later | 235 | 250 |

The slowest tunnel of the busiest site went from 397 to 255 ms. The router's 10 ms were not traced; in a burst, its p99 went from 55 to 52 ms and its slowest tunnel from 245 to 73.
The rises of 12 to 18 ms fit the rounding, and a wait that now counts from the last repair.

A second failure still ends in timeouts. One cause is that the suffix keeps the old route until the RouteUpdate. With a merge timeout of 30 ms, as an experiment, the row of the site fell from 313 to 93 ms, but that of the conduit only to 310.

## Edge references

Any structural change of the graph ended every plan, and a late router never plans again. Two designs tell which stored edges a change affects:

- `EdgeRef` is an index and a generation. It suits one edge that must keep its identity, whatever its attributes.
- For a list, a generation for each element doubles the memory of every plan. So each edge records the structure version of its last change, and a plan keeps one version. The edges are compared only if that differs from the graph's.

An entry also depends on its LSP's own links, through its delays. An entry without capacity, or with a last resort, depends on the whole graph. A planner still starts from nothing after any structural change, but the old plan now serves meanwhile.

## Counts

| In `signaling` and `restoration` | At 0.2.1 | After |
| --- | --- | --- |
| Members of `Signaling`, of `Restoration` | 25, 20 | 19, 17 |
| Lines of `signaling.h`, of `restoration.cc` | 212, 373 | 113, 317 |
| Named durations | 16 | 13 |
| `bool` members and variables | 23 | 20 |
| `TimePoint` members and variables | 20 | 24 |
| Private limits for one slice | 3 | 0 |
| Invariant checks | 1 | 6 |
| Unit tests | 32 | 53 |
| Bytes of a hop | 312 | 344 |
| Lines, with `datagram`, `feedback`, `placement`, `ledger` and `database` | 9,517 | 10,005 |

The code grew, although a smaller one was expected. The state types, the transition checks and the index take about 380 lines where the old hop and its table took 130, and two more classes have a header each.
The sentinel and the flags that they replace took few lines. A reading of the other five modules found only two unused members to delete.
