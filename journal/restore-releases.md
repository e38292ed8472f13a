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
