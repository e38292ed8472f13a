# Witnesses of a change of replicas

The [census](single-replica-census.md) left one way to lose acknowledged writes: a start on a lost disk, with a reverted file, beside former replicas that have missed their removal.
Four patches had each added a wait with a timeout or an exception. The rules are in [saved-requests.md](../docs/protocol/saved-requests.md#former-replicas).

## Three promises cannot all hold

1. A router becomes ready with a caught-up majority of its replicas, whatever else is down.
2. Two unreachable replicas can be replaced.
3. A reverted file and one lost disk lose no write.

Let b and c be two of the replicas of a. In the first history a crashes, and all routers but b and c stop. In the second, b and c are cut off and replaced, a acknowledges a write,
all routers but b and c stop, and a's machine returns to a snapshot. In both, a has the same disk and file, and the same answers from b and c, which only know that their sessions have ended.
By 1 it becomes ready in the first history, so it does in the second, which breaks 3. The argument is the same for all three replicas, and for an empty disk.

So every start must hear a router that every such change has reached, and no timeout can end that wait. The choice is only which routers, and how many on each side.

| A start reads | A change writes | Outcome |
| --- | --- | --- |
| Nobody else | A majority of the former replicas | Gives up 2: two dead replicas would end all writes |
| All routers but one | The new replicas | The census. One dead machine with two routers would block every start |
| A majority of the network | A majority of the network | A row on every router for each log, and no start in a smaller partition |
| Half of the neighbors | More than half | Every crash depends on several links, for the sake of a rare change |
| **One of 2 to 4 witnesses** | **All of them** | Chosen. Starts are frequent and unattended. Such changes are rare, and an operator is present |

## The safety argument

Each state names its replica set K and its witnesses W. The list is in the state, and not in the file, since a reverted file also has old links. A start thus takes W from the very copy that it doubts.

Let a start adopt a state S, although an entry was committed under a later set. Consider the first change after S.

- **The change kept a majority of K, added no majority, and every member answered.** Then a read quorum of K contains a replica that has a later state or is no longer caught up under K. So S is not the best state.
- **Any other change** carries W and K in its state, and commits nothing until all of W have stored the new set, or so many of K that the rest are no read quorum. A crash does not end that wait, since the next start adopts the lists.
  In the latter case, S is not the best state. Otherwise the start reads a witness, whose record names a set that is later than S.

This needs four conditions.

| Condition | How it holds |
| --- | --- |
| The start has read a quorum of the set that S names | Otherwise it takes the census, as before |
| The witness's record is from after the start | It has an adjacency of this process, or a poll confirms it |
| The witness does not forget | It advertises a set only once that is synced, and never deletes it |
| W is the list that the change has used | A new list needs a new epoch on a majority of K. A change also waits for the lists of epochs that it has begun but not completed |

The second case also covers the replacement of one of two unreachable replicas, which was unsafe before. So that replacement now completes.

## What remains

- **A witness on a lost disk** is a third old input beside the owner's disk and its former replicas. It is [an open bug](bugs/witness_on_lost_disk_confirms_former_replicas.md).
- A start with several replicas trusts a disk that looks intact about a pending or unconfirmed change. Otherwise a crash during the replacement of two dead replicas would need `recover`.
  The witnesses [refute a withdrawn change](bugs/disk_from_withdrawn_change_loses_writes.md). By reading, the trust is still wrong if a start on a lost disk abandons an unconfirmed change, and a second one returns to a snapshot from within it.
- A state of release 0.3.0, or of a network that has no router outside the set, has no witnesses. It gets them as soon as the owner or a replica lists another neighbor.
  Until then only a visibly lost disk takes the census.

## Wrong guesses

- **The witnesses would replace the census.** A start that finds no state, or a state of another set, has no list that it could trust. The census stays for those, and lost its timeout.
- **Three caught-up replicas and an intact disk need no witness.** That was built first, to keep the crash of an isolated router as it was. But three replicas that keep running behind a partition can be replaced too.
  Without the exception, no other one of 1,090 scenarios changed its result, and the rule is shorter.
- **The neighbors suffice.** In a ring both may be replicas. The list is therefore filled up to two from the neighbors of the replicas, which each hello returns.
- **All former replicas can stand in for the witnesses.** One of them is usually dead. In seed 83002323, a retained replica crashed during a plain replacement, and writes then waited for a partition to heal.
- **The witnesses can store a change before it begins.** A withdrawn change would then block later starts for good. They store the notice of the established set instead, and writes wait.

## Do the tests detect a broken rule?

If an intact-looking disk needs no witness, eight scripted scenarios fail, and so does `ReplicaChangeExploration`: first at seed 104, and at about one seed in 100. Its default of 30 seeds misses that.
With the rule, 1,500 seeds of each of its two kinds passed, and 480 of each at the last change. It found none of the three losses that a tester and the argument above then found.

## Costs

- **A router that reaches none of its witnesses stays not ready after a crash or a stop,** unless known records show that at most one other router is unreachable. It signals and forwards its saved tunnels meanwhile, and `router restart` needs no witness.
  The checkers' rule for readiness had to admit exactly this case, which 10 of 1,500 seeds of `sim explore` reach.
  They still report seed 70631544, in which a router crashes during a change of replicas, and then waits for the witnesses of its previous set. By its message that is this case, but the checkers judge the list by the new set.
- A start is ready only after the first adjacency to a witness, or one poll.
- A change that former replicas may miss takes one flood and a second epoch longer. It waits for a dead witness, or one of release 0.3.0, until that or enough former replicas return, or the operator runs `recover`.
- A router with one replica no longer needs every router for a start.
- A witness has one row and about 40 bytes of its record for each log that has changed its replicas. A network that has changed none has no new row, message or record.
  The versions of the formats and protocols stay, since all fields are additions.
