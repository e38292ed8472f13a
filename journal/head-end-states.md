# The head-end's states

## Problem

Fixes had gone into `core/tunnels` as fields, flags and waits. A tunnel's state was spread over `active`, `lost_edge`, `is_lost`, `unconfirmed_since` and `reason`.
`SetupEngine` held the queues, the attempts, the partners and the waits for returning links, and compared a setup's purpose or cause throughout.
Two wrong answers followed from the first: any structural change of the graph ended every wait for a repair, and a repair added a second outage to the history of an
`unconfirmed` tunnel. Outage records and standby paths would have added further flags.

## Counts

Counted with `grep` over `src/core/tunnels`. Members are those declared in headers.

| | 0.2.1 | After |
| --- | --- | --- |
| Fields of `Setup` with its goal and its round | 44 | 36 |
| Of them, booleans and time points | 12 and 11 | 7 and 10 |
| Members of `SetupEngine`, and of `MoveScheduler` | 30 and 27 | 10 and 13 |
| `bool` members | 33 | 21 |
| `TimePoint` members | 42 | 41 |
| Named durations | 37 | 34 |
| Comparisons of a purpose, cause, kind or class | 80 | 27 |
| Lines of `setup_engine.cc`, and of `move_scheduler.cc` | 958 and 402 | 380 and 215 |
| `POMONA_CHECK` | 0 | 3 |
| Lines of unit tests | 96 | 570 |
| Lines | 5,541 | 6,071 |

**The module grew, although the plan was to shrink it by 450 lines.** The estimate assumed that the flags were the bulk. They were not: most branches are the fixes of earlier bugs,
so the restructuring could rename and group the branches, but not delete them. Each step's own change in lines:

| Step | Lines |
| --- | --- |
| Four bug fixes, and a restore's hold-down, with one base class for the shared references | +76 |
| Tunnel states, the transition record with its outage, and the index by edge | +284 |
| The policy table (another 110 lines in `core/model`), setup states, and four classes out of `SetupEngine` | +114 |
| `DrainMover` and `Reoptimizer` | +42 |

A new class costs about 40 lines of declarations. One struct of references to all parts would save about 130 of them, and was not used: any part could then call any other.

## Decisions

- **`Unconfirmed` may hold an `AwaitingRepair`.** The evidence and the wait for a repair are independent, but what a tunnel reads must follow from its state's kind alone, so that a record's two kinds say whether it was up.
- **The history is a function of the records.** `make_history` adds the down entry of an outage that no event reported, and merges an expiry of the evidence with the loss that explains it. Events still report both.
- **An outage's `failure_time` is the last evidence**, which a PathErr or a repair brings along. Without either, it is the detection minus `kMaxEvidenceAge`. After a cut with loss of signal it is up to 1.9 s early, since no message carries the time at which a neighbor saw the cut.
- **Only the removal of an own edge ends a wait for a repair.** With the old rule put back, 199 of 200 traces equal those before the tunnel states. The other was not examined. With the new rule, 13 differ.
- **Lost tunnels draw on the work budget.** About 100 go down as their notices arrive, instead of 1,024, and the rest in later slices. Searches wait for them, because they would otherwise start in the order of arrival instead of priority. Eight simulated failures of sites and conduits in `pomona-60` gave the same figures with and without that limit; larger head-ends were not timed.
- **The policy table is in `core/model`**, so that predictions can read it without depending on the head-end.
- **The partner index stays in `TunnelTable`.** `SetupQueue` needs it in its wake rounds, and `DiversityCoordinator` needs the queue.
- **`Setup::lsp` is outside the state variant.** It outlives `Signaling` while partners move, in two states.
- **The offsets of 75 ms after a returning link stay**, now in `LinkUpHoldDown` alone. An ordering would replace them only within one head-end, and they order the moves of one head-end after the restorations of another.
- **`SetupSignaler` was not planned.** Without it, the engine would have had over 500 lines.

The base class, the split of `SetupEngine` and that of `MoveScheduler` each reproduce the simulator's traces of 200 seeds exactly.
