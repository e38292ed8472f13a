# The dry run of `apply` executes the real run on a model

## Problem

`apply --dry-run` asked the head-ends for one preview of each row, against the unchanged network. Three files then corrected those previews for the deletions, the
decreases, the pairs and `max_tunnels`, and bounded the rest with a best and a worst case. That was a third encoding of the routing policy, and about twenty files in
`bugs/` are its special cases. It still passed a swap that the head-end refuses, refused a mutual pair that the real run creates, and knew nothing of a restore's releases.

## Design

`submit_changes` (the waves, the repeats, the mutual pairs and a restore's releases) runs against a `ChangeTarget`. The real run passes the routers. The dry run passes
`prediction/request_model`, which answers writes with `HeadEndModel` and `RandomSchedule`, as `plan` and `drain --dry-run` do. A test passes the simulator.
The nominal run gives the verdicts. A row is uncertain if any random run gives another one.

A random run varies the order of a wave, the delay of each release, the choice among equal paths, detours after a refused Path, and how many waves the restorations
and the moves lag behind. As in the head-end, a request first waits for unreserved bandwidth, then preempts, and then is refused.

| Option | Result |
| --- | --- |
| Keep the previews, and correct more cases | Not tried again. Each correction had needed another one |
| Run the simulator | Not tried: it is exact for one timing, but loading `pomona-600` takes over a minute, and it cannot start from a reported state |
| Replay only the waves | Rejected unbuilt: the repeats and the releases decide verdicts, and a copy of them would drift |
| One execution, two targets | Chosen |

## A race in the real run

After a deletion, a down tunnel and a new row raced for the freed bandwidth, so no dry run could have the real run's status. The real run now waits until no unchanged
down tunnel has a path, for at most 2 s, and reads the network meanwhile. It waits only if the table deletes or decreases a tunnel, and a tunnel is down whose priority is at
least that of the lowest row. The cost: a renamed tunnel no longer overtakes a down tunnel of another head-end by luck. A restore does not wait, since its paths say
which tunnels are to be up. The order of the waves is unchanged.

## Few runs

The runs end at 1,000, or after about 0.1 s without contention and 1 s with it, but there are at least four. With fewer than 1,000, a shared verdict also needs a margin:

- A refusal must hold without every tunnel that any run has changed, and without the row's partners.
- Once any run has lacked bandwidth, an admission must not have waited, and its bandwidth must have fitted twice at the end of its wave.
- In a restore, a tunnel below the highest priority that has preempted needs a spare path, and one that was down in the backup may be released.

I had guessed that the first two suffice. With them, 3 of 100 large tables had an unchanged tunnel that a restore left down, as a victim that none of the few runs had chosen.
The third rule removed those, and raised the uncertain rows from 3,129 to 4,412. The margins are heuristics, and no proof.

## Routers that are not read

A preview needed only its head-end. So that an inventory of one router still works, the model takes the other links from a database, with their reservations by priority.
It then cannot name victims or move those tunnels, so the margins apply. `max_tunnels` is now a field of the status; before, the dry run parsed it from an error message.
