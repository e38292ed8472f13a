# Releasing tunnels during a restore

## Problem

`apply BACKUP` over running tunnels left a tunnel down that was up in the backup, in 8 of 849 random cases. Make-before-break moves had removed every other cause.
Two remained: a tunnel that was down in the backup holds the bandwidth or the risks, or tunnels hold each other's old paths. Both need a working tunnel to go down.

## Options

| Option | Result |
| --- | --- |
| Delete the tunnel in the way, and create it again | Needs no change of the API. Rejected: an interrupted command loses an acknowledged request, and its revision changes |
| Save it with an impossible constraint, and then with its own | The same, with a wrong request instead of none |
| **`restore.hold_down`: the head-end releases the path, writes nothing, and searches again after 10 s** | An interrupted command costs an outage of at most 10 s. `apply` renews the hold with each poll |
| Release every tunnel that was down in the backup before the first write | Rejected: it takes down working tunnels that block nothing, and the restored tunnel often finds another path |

## Which tunnels are released

Releases come last, and only for a tunnel that is still down. `release_plan.cc` places each such tunnel on its old path in a model of the ledgers, highest priority first.
It releases occupants until the tunnel fits, and then places the occupants that have a path in the backup. If one of them does not fit or no longer meets its constraints,
the whole attempt is undone. So no tunnel goes down for a path that is cut, or that a tunnel outside the backup fills.

- Tunnels that were down in the backup go first and alone. The others can then often return make-before-break.
- The first version released no tunnel for one of a lower priority, since it could preempt again once its hold ends. In 48 random restores on 5 full routers, with two
  thirds of the working tunnels deleted first, that left a tunnel down twice. In one of these, the tunnels that had kept the blocker down in the backup were off their paths, but blocked nothing.
  So the plan now searches for each tunnel that it leaves down. If one has a path only by preemption, the plan also returns its partners and the tunnels that it cannot preempt. If
  that does not help, the network has changed since the backup, and the first rule applies.
- A swap waits 2 s between release and setup, because a head-end checks a suggested path against its TED, and would otherwise search and take a third tunnel's path.

With the second rule, 96 of 96 such restores brought every tunnel up that was up in the backup. Without any release, 23 of the first 24 left one down. They ran as real processes, 12 labs at a time on 4 cores.

## Returning every tunnel, for an upgrade

The upgrade from 0.2.1 restarts every router, and should return each tunnel to its path. Hosts that restart apart do not: old routers see a partition, reroute and save the new paths,
and new routers wait only 3 s for a last path. With four hosts 2 s apart, 367 to 575 of `pomona-60`'s 4,000 tunnels and 12,269 of `pomona-600-tight`'s 40,000 had other paths.

| Option | Result |
| --- | --- |
| A starting head-end waits longer for its last paths | Rejected. It misses the old routers' reroutes, and after a power failure one dead host would keep tunnels down beyond P2's deadline |
| A rerouted tunnel returns once its last path is up again | Not built. 0.2.1 has overwritten that path, and tunnels that hold each other's paths cannot return make-before-break |
| Start on empty disks, and apply a backup | It works without new code, but discards the revisions, and every tunnel is down until the command ends |
| `apply BACKUP` as it was | It brings the down tunnels back, and leaves the others on their new paths |
| **`apply BACKUP --return-to-paths`** | Chosen. The backup is the only record of the old paths, and the release plan already handles swaps |

The option gives the plan every tunnel that is off its path. Those first move make-before-break, and only the rest is held down for a swap.
In the first version, a tunnel had to be on its path at the end. One run took 49 s and ended with one tunnel elsewhere. The likely cause: a swapped tunnel is reoptimized within 3 s, so the command kept returning it.
Now a tunnel counts as returned once a read has shown it on its path.

## A restore that does no harm

Testers then showed that a restore could leave a working tunnel down for good, take one down seven times, and drop a standby with status 0. Three mistakes were common to them:
a swap was what remained after moves had failed for any reason, the plan knew one path of each tunnel, and nothing asked what happens if the command stops.
`RandomRestores` now restores backups over nearly full networks with standbys and partners, and interrupts a third of the runs at a random request or wait.

### Rows that do not fit

| Option | Result |
| --- | --- |
| Predict in the command, and send the old write | Rejected: a race still takes the tunnel down |
| An ordinary write for a working tunnel | It is refused as needed, but loses the old path, and may preempt. Kept for the second write only |
| Change what every restore does at the router | Rejected: the API of 0.3.0 promises that it is saved |
| **`requires_free_path`, then the plan, then a second write if a model finds no working victim** | Chosen. The router decides the common case |

A saved tunnel preempts by itself, so a row that would preempt a working tunnel is not saved at all.

### One planner

`PathRearranger` replaces the search for blockers and the plan of releases. It reserves a tunnel's target, and evicts what is in the way, recursively. A tunnel on the call stack cannot be evicted,
so the steps are a valid make-before-break order. With swaps allowed, the same recursion releases a tunnel's old paths first, and `keep_cycles` then undoes every step that the others do not need.
So only true cycles are swapped. The 2 s between release and setup were no longer needed, since ledgers judge a suggested path. The command polls them instead.

Holding only one tunnel of a cycle, and moving the others make-before-break, would cause fewer outages. It was rejected without a trial: in a cycle of three, an interruption leaves that tunnel with neither its old nor its new path.

### Stopping at any step

| Version | Trials in which a working tunnel went down unduly |
| --- | --- |
| Plans checked only at their end | 8 of 3,000. In most, a down tunnel used a released link to preempt on another one |
| Lost tunnels are held too, moves precede releases, and each round must be safe to stop after | 3 of 5,000 |
| The check also lets lower priorities and standbys win the race first | 11 of 6,000 other seeds: one swap with a release among its steps, and otherwise mostly down tunnels that preempted during the first writes |
| Those tunnels are held from the first write on, and a swap has no releases | 8 of the same 6,000 |

About two thirds of the restores end with status 0 in each version. The others have a cut link, a new tunnel in the way, or need a swap.

With drains too, 7 of 4,000 further trials failed. In each, a tunnel of a higher priority had been down before the restore, and the restore did not reach the backup's state.
When its hold ended, that tunnel preempted with the help of bandwidth that the first writes had freed. A hold without an end would prevent that, but would leave the tunnel down for good after an interruption.

| Version | Failed trials of another 6,000 |
| --- | --- |
| The checks also let the moves off drains go first | 11 |
| While a tunnel is held, the rows of up tunnels wait for the plan, which checks each round | 12: the harm only moved to the second write |
| The second write's check also restores the held tunnels | 6, and 4 once that applied to rows with victims too |
| A deletion is checked likewise, and repeated after the plan | 2 |

The number of complete restores stayed within 2 of 3,481.

**Open.** On 4,000 new seeds, 2 trials still fail. They were not traced. Of the two in the table's last row, one had a partner that made room and so freed a link, before an interruption. In the other, a new standby
took a second write's free path, so that it preempted. The second write's check now also builds the missing standby paths first, which fixes that seed.

It changed nothing on 3,000 further seeds from 19730000: 1,689 restores complete, and the same 5 fail. In three, a held tunnel preempted when its hold ended, once after an interruption. In two, a second write with a diverse partner preempted.

A list of forbidden victims in each write was the next plan. It was dropped: a saved tunnel that has a path by preemption must take it, so no router can keep such a list for good. Traces of 17 failures showed these causes instead:

| Cause | Change |
| --- | --- |
| A new row took the free path of a held tunnel, which then preempted | While a tunnel is held, every row waits for the plan |
| A second write for which the model had a free path lost it, and preempted | Such a write keeps `requires_free_path` |
| A preempting write met what later rows of its wave had released | The rows with free paths are written first, and the others are checked anew |
| Restorations, moves off drains and standbys raced in an order that none of three runs had | `predict_restorations` also runs up to 16 random orders, for each round and for deletions. 64 for every plan made the tests of the dry run several times slower |
| A tunnel that could already preempt in some order hid every new risk | Risks are compared as pairs of a preemptor and a victim, and in the nominal run alone |
| The plan read the reservation of a deleted tunnel, which seemed to block a held one | It waits one poll interval first |

With 64 orders, on 8,000 seeds from 19730000, the failed trials fell from 10 to 0, and the complete restores from 4,575 to 4,566. On 12,000 fresh seeds from 19800000, 2 failed. With 16 orders, 4 of 8,000 seeds from 19900000 fail.

**Open.** A tunnel that is saved as down can move its partner, and so free a link for another one. After an interrupted swap, a tunnel can come up on a path that a held one then preempts. `KnownSeedRestores.StillLetAHeldTunnelOrASecondWritePreempt` expects those failures.
