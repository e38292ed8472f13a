# Which starts need a census

Three testers lost acknowledged writes of a router with one replica, after two fixes of the same wait. Each fix had added a case in which a start waits for topology
records. None had said what the start must know. The rules are in [saved-requests.md](../docs/protocol/saved-requests.md#former-replicas).
This entry describes the census before [witnesses](replica-set-witnesses.md) replaced it in most starts, and ended its timeout.

## The safety argument

Let K be the set under which the last entry was committed, C the configured set, and S the set of the best state that a start has read. That entry is on the own disk and on a majority of K.
The start is safe if it reads one of those copies, or learns that one exists. Disks count as lost if they are empty, damaged or old. So does a replica that was replaced while
it was unavailable, until its successor has caught up, and so does a former replica that missed its removal and that a reverted configuration names again.

| C | Why the start finds the entry |
| --- | --- |
| Empty | It reads only the own disk, whose loss is not tolerated. A state with replicas blocks the start, unless the owner had accepted their removal |
| Two or more, and C = K | The read quorum: a caught-up majority, or all replicas |
| Two or more, and a change is pending | A reload removes at most one available replica, and never the only one in favor of several. So C keeps a holder of the entry unless the losses exceed the tolerance. The start reads all of C, or a caught-up majority of K |
| Two or more, reverted | The change revoked "caught up" on every retained member, so a read quorum of C without a later state consists of former replicas. An intact own disk refutes them. A lost one needs [a census that may miss one router](#reverted-files-with-two-or-three-replicas) |
| One | C need not intersect K. **No read of C and the own disk proves anything**, so the start reads all routers |

The last row cannot be avoided. The history "b is the only replica, and all routers restart" gives the owner the same disk, file and answer from b as "b dies, e replaces it and stores a write, the operator
returns to b, and the own disk is rolled back". Only a third router can tell them apart, and that may be any. So an intact disk proves nothing, and neither does a caught-up replica, which may have been partitioned during its removal.
A start with several replicas whose best state names one takes the census too: that state's successor is as unknown.

A census is sound if four things hold. Writing them down showed that none did.

| Condition | What broke it | Now |
| --- | --- | --- |
| It runs whenever it is needed | It depended on the staged header and on the own disk, and had a timeout | `needs_census()` depends on neither disk if C has one member |
| Each answer is from after the start | Any record of a router counted, however old | No configured link may leave the reachable routers, and a poll must return the digest of exactly the records in the database |
| Every holder of a later state says so | Three replicas advertised nothing, so a machine that was restored to the time of one replica started on it | Every replica of a set that has replaced another one advertises its copy |
| A later state has a higher advertised epoch | A disk from within a pending change claimed to have every write, and the change could be withdrawn within the same epoch. Replicas advertised only the epoch of their set | A withdrawal starts a new epoch before the next append, and an only replica advertises the epoch of its state |

The last two were losses that no tester had reported. Each has a scenario that fails without its rule.

## Reverted files with two or three replicas

The first argument counted former replicas as lost disks for good, and the manual got a caveat. But an operator has repaired those losses once the successors are caught up,
so a tester's start on one empty disk lost a write within the promise.

If former replicas are a read quorum of C, then at least two members of C have been replaced. Unless the set has shrunk, K has two members outside C, and both advertise a later state.
So a census that misses at most one router outside C finds one. The unread routers are counted through their last known records. At most one may lack a record,
and that one hides others only if it is a cut vertex. An only neighbor is one until its link is up, so none may lack a record before the connect timeout. Only a start whose best state shows that the own disk is lost takes this census.

No rule does better beside dead routers. "Two of C run, and the third and two unrelated routers are dead" gives an empty disk the same inputs as "two of C were replaced while they were cut off, and all of K is dead".

| Option | Outcome |
| --- | --- |
| No timeout for any lost disk, or only if all three replicas agree | Built first. It breaks the tested promise that a router with a caught-up majority becomes ready: seeds 7, 137 and 9,000,304 of `sim explore` failed, each with three unreachable routers |
| No timeout for two replicas, or if the best state names another set than C; else the connect timeout | Chosen. Three replicas keep that promise, and the rest was [a bug](bugs/former_replicas_outvote_unreachable_successors.md) |
| Wait for all of C | It misses a pair that was replaced one at a time, and a dead replica would block the start |
| The census on every disk | It would cover an old disk that agrees with the former replicas, but every start would depend on unrelated routers |

## Options

| Option | Outcome |
| --- | --- |
| Complete a change only once the former replica has stored its successors | A dead replica could never be replaced, and that is the usual reason for a change |
| Store each change on a majority of all routers, and read a majority | It would let a start proceed beside dead routers. But it needs a row on every router for every such log, acknowledgments through flooding, and a majority of a network whose size changes. Routers of 0.3.0 store nothing, so a mixed network needs the census anyway. Not built |
| Keep the identity of the configuration file in the data directory | A snapshot of the whole machine restores both |
| Count a reachable router's record as current | A paused router is reachable until its leases end, and after a repair the records behind the link arrive one at a time |
| A nonce in the owner's record, which all routers echo | A flood by every router for each start |
| Add a digest of the records to the [topology poll](topology-poll.md) | Chosen. It takes two messages for each router, all starting routers share it, and 0.3.0 already relays it |

## Costs and limits

- **A router with one replica does not become ready after a crash or a stop while any other router is dead or cut off,** even on an intact disk. It signals its saved tunnels and forwards their prefixes meanwhile.
  0.3.0 waited at most 3.4 s. `router restart` needs no census. Neither do two or three replicas, which are the default from three routers on.
- A start on a lost disk waits for one poll. If two unrelated routers are unreachable, it waits 3.4 s with three replicas, and until one returns with two replicas or a pending change.
- A first version also waited for the configured replica itself if only its links were cut, and an existing scenario failed. That replica now lists its neighbors on its session.
- Every poll hashes each router's own record once. The formats and protocols keep their versions: all fields are additions.
- The census assumes that every replica is a router of the topology, and that its notice fits into its record (alarm `record_truncated`). A router without links takes none.
- A poll through a router of 0.3.0 confirms that all routers run and have the links of their records, but not the notices. A replica of 0.3.0 advertises by its own rules.

## Do the tests detect a broken rule?

`ReplicaChangeExploration` runs 24 reloads for each seed on whole simulated routers, with 0 to 3 replicas. The first version drew its faults uniformly, and found only two of the first five rows
in 400 seeds. It now prefers faults of the routers that a change concerns, and starts the serving replicas last. 3,000 seeds pass, and the default is 120.

| Broken rule | First failing seed | Also caught by a scripted test |
| --- | --- | --- |
| No census if the staged state names two replicas (`former_replica_of_pair_loses_writes`) | 8 | yes |
| A timeout if the own disk has a state (`rolled_back_disk_adopts_former_only_replica`) | 24 | yes |
| Any record counts (`stale_record_hides_only_replica`) | 106 | yes |
| A timeout if a replica has a state (`return_to_former_only_replica_loses_writes`) | 39 | yes |
| A timeout if no copy has a state (`pending_single_replica_change_loses_write`) | 14 | yes |
| A withdrawal keeps the epoch | 71 | yes |
| Three replicas advertise nothing | none of 300 | yes |
| An only replica advertises the epoch of its set | 71 | yes |
| No poll | none of 300 | yes |
