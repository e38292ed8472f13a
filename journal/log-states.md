# The request log's identity, membership and recovery

Fixes had added fields to two classes. `LogOwner` held six collections of replicas and a flag for its probes, and whether a change of replicas was running was a flag of `CatchUp`.
`CatchUp` had four phases, five booleans and the race between fetches. The rules for copies without a `network_id` or an origin were spread over four files.
A restart without an outage and records of changes both need to add states here.

## Counts

| In `src/core/request_log` | 0.2.1 | Before | After |
| --- | --- | --- | --- |
| Members of `CatchUp` (booleans) | 22 (5) | 23 (5) | 17 (2) |
| Members of `LogOwner` (booleans) | 18 (1) | 18 (1) | 11 (0) |
| Collections of replicas in `LogOwner` | 6 | 6 | 0 |
| Lines of `catch_up.cc` | 480 | 482 | 380 |
| Lines of `log_owner.cc` | 540 | 544 | 387 |
| Lines of `state_selection.cc` | 380 | 414 | 261 |
| Lines of the module | 4,068 | 4,173 | 4,301 |

**The module was meant to shrink, and grew by 3%:** by 117 lines in the restructuring, and by 11 in the three fixes below. No check could be deleted, and the seven new files need their declarations.
Merging `LogOwner` into `RequestLog` would remove an estimated 145 lines of forwarding. That was not done: it makes one class of about 540 lines from the owner's role and the dispatch between both roles.

## Decisions

- **`ReplicaMembership` is `Stable`, `Probing` or `Switching{previous}`.** Neither of the last two stores a target, because that is always the configured set: a reload while switching first restores `previous`.
  `CatchUp` reads this state and keeps no flag for it. The class takes its judgments of a session as predicates, so it does not depend on `CatchUp`, and is tested alone.
- **One vector holds all sessions**, those of the active set first. Two vectors needed a nested loop at each use.
- **`CatchUp::Mode` is `kStart`, `kRecovery` or `kReconfiguration`.** The plan put a recovery's index and time inside its mode. That was wrong: they are set when the recovery ends, and
  are read by the ready owner until a majority has promised an epoch, possibly across a change of replicas. They are a separate `RecoveryPoint`.
- **`StateFetcher`** stages the best state, races the fetches, and discards a staged state that its source has withdrawn.
- **`ReadCopies` is one list** of headers that know their replica and whether it is caught up. Before, each rule built a list of descriptions, and looked caught-up replicas up by name.
- **`legacy_copy_adoption.cc`** has every function that exists only for format 1, a missing `network_id` or a missing origin. Single terms stay where they take effect:
  format 1 has no digest in `load_copy`, and three rules of `state_selection.cc` and one of `StateFetcher` allow for a missing origin or a lower provenance.

## How the restructuring was checked

The simulator never has a log without an origin, so its 200 equal traces say nothing about the legacy rules. Two throwaway comparisons of the old and the new code covered them:

- `LogCluster` hashed every slice's frames, writes, alarms, deadline, status and refusals. The hashes were equal for all 124 unit tests, and for 1,500 schedules (1.1 million slices) with no limit on
  lost disks, recoveries, changes of replicas and conversions to format 1.
- The old and the new selection rules gave the same choice and the same messages for 3 million random sets of headers. The rarest kind of refusal that was counted occurred 20,066 times.

Exploration detects the module's eight mutations at seeds 1 to 61, which pass without them.

## Changes of behavior, in separate commits

**Ancestors.** A copy without an origin gets a backup before it is overwritten, unless the new state is known to descend from it. The owner sent only the position at which its epoch began, so
a replica that had missed two starts got a needless backup, and an alarm that invited restoring deleted tunnels.

| Option | Outcome |
| --- | --- |
| Give the log an origin | Its own disks from before the upgrade would read as another log |
| Trust any copy with a lower index | Indexes follow the clock, and the backup exists for wrong clocks |
| Store the positions of the last 16 states without an origin in the header | Chosen. An older copy still gets a backup, which is the safe error. A log that began with an origin stores none |

The position includes the index, so entries that a recovery has abandoned are still saved. A state recovered from a damaged copy starts a new list, since it may lack entries of its ancestors.
Removing either rule fails one test of `RebuildWithoutOriginTest`. The field is an addition to format 2, which earlier releases preserve.

**A copy of another origin gets a backup too:** see [three_old_disks_erase_rebuilt_log](bugs/three_old_disks_erase_rebuilt_log.md).

**Counters.** `log_repaired_copies` and `log_unresponsive_replicas` omitted a session between its leaving the active set and its removal, so they fell during a change of replicas. All sessions now add to one set of counters.
