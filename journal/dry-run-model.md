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

## Agreement with the real run

`RandomDryRuns` compares both runs on simulated networks of four to seven routers, nearly full, with pairs, constraints, drains, loads and down tunnels. A third of the tables
are backups. `POMONA_SCALE` multiplies the tunnels and the capacities. Each line has fresh seeds, and ran with the fixes for the lines above it.

| First seed | Tables | Scale | Rows sent | Uncertain | Other verdict in the real run | Tables with a wrong certain row |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 1,200 | 1 | 6,630 | 706 | 98 | 0 |
| 10,000 | 4,000 | 1 | 22,292 | 2,567 | 268 | 1 |
| 20,000 | 4,000 | 1 | 22,050 | 2,556 | 289 | 0 |
| 30,000 | 500 | 5 | 14,368 | 3,991 | 275 | 0 |
| 40,000 | 200 | 20 | 23,165 | 9,411 | 422 | 0 |
| 50,000 | 2,000 | 1 | 10,926 | 1,269 | 124 | 2 |
| 60,000 | 2,000 | 1 | 11,039 | 1,338 | 114 | 1 |

Each of the first three was a timing that the model lacked, and is now a `KnownSeedDryRuns` test. The model let every down tunnel return during the real run's wait, and not only
the awaited ones. It let a victim always return before the next wave. And a restore can end between a preemption and the return of a tunnel that was down in the backup.
Further such timings are likely, at about one table in 3,500. Without the real run's wait, 1 of 400 tables had a wrong certain row.

**Open: seed 61,604.** A down tunnel returns with its saved request just before its own decrease, and preempts. The victim takes a long detour, which leaves a later row
no bandwidth, and the dry run calls that row certain. Letting the restoration go first in half of the runs did not make the row uncertain, so that change was dropped.
That seed no longer has this timing.

When requests behind a cut of full links got [short waits](head-end-waits.md), 7 of 3,200 tables had a wrong certain row. The model now gives those requests their verdicts first, in some runs without any record in between,
which fixed two. `apply` now also repeats a row for a change of its own wave, since a short wait outlasts only two links of a chain of releases. Two others that were traced had only requests with partners,
whose waits are as before. One of those was [a bug of the router](bugs/former_partner_blocks_move.md).

### Random costs, and a victim on a drained link

After [retries got random costs](spread-retries.md), seed 33 had a wrong certain row. Two links refused a restored tunnel, so its *preempting* search had those costs too. It took a longer path, and so another victim.
The model varied only the searches that may be detoured, and a preempting one took the least metric in every run.

| Option | Result |
| --- | --- |
| No random costs in a preempting search | Seed 33 passes, which confirms the cause. Rejected: racing preemptors would collide again, and the gains were measured with the costs |
| The model varies every search that may have the costs | Chosen. That adds preemptions, reoptimizations and the restorations that are never detoured, once a run has lacked bandwidth. On 600 tables, 488 of 3,462 rows are uncertain instead of 437 |

Of 800 fresh tables, one then had a wrong certain row (seed 19,760,174), for an unrelated reason. The model credits a victim with its lost path, and that credit admitted the victim's own request to a drained link, which the head-end does not.
With both fixes, 1,200 further tables (from 71,000 and 19,761,000) had no wrong certain row, and 450 fresh trials of `RandomPredictions` no wrong answer. Another 450, and 208 cases of `RandomSales`, passed with the first fix alone.

## The nominal order

With real processes, `pomona-60` and three times its bandwidths, the real run refused 89 and 54 of 4,000 rows in two runs. The previews refused none, and called all uncertain.

| Order within a wave | Refused; real 54 | With 2,000 tunnels then grown fivefold; real 598 |
| --- | --- | --- |
| Largest first, as planned | 1,229 | 755 |
| One request of each head-end in turn | 1,021 | 809 |
| Head-end by head-end (chosen) | 411 | 828 |

No certain row was wrong in any of these. The count of an overloaded table is still far off, and the cause is not known.

## Cost

Wall time in seconds with real processes: `pomona-60` on four shared cores, an `-O1` build, three alternating runs. This was before the last changes of the order and the lag.

| Table | Previews | Model | Uncertain rows before; after |
| --- | --- | --- | --- |
| 1 new row | 0.03 | 0.03 to 0.05 | |
| 4,000 new rows | 0.73 to 0.84 | 0.64 to 0.66 | 2,363; 0 |
| 100 rows grow by 10% | 0.14 to 0.16 | 0.22 to 0.27 | |
| 4,000 rows grow by 10% | 0.84 to 0.97 | 0.54 to 0.75 | |
| 1,000 rows grow fourfold | 0.28 to 0.30 | 0.39 to 0.45 | 999; 7 |
| 2,000 rows grow fivefold, overloaded | 1.02 to 1.25 | 2.69 to 2.70 | 1,995; 1,631 |

CPU time of the model alone, from `dry_run_time WORKLOAD`, at `-O1`, one run. The previews were not timed at this size, which needs 600 processes.

| Table | `pomona-600` | `pomona-600-overloaded` |
| --- | --- | --- |
| 1 row grows | 0.11 | 0.15 |
| 1,000 rows grow | 0.38 | 2.3 |
| A backup of 40,000, on the empty network | 6.2 | 8.6 |
| 40,000 new rows | 10.7 | 29 |
| 40,000 rows grow | 12.4 | 80 |

The large tables take five runs, and in the last case path searches take most of the time. The runs are independent, so threads would divide that time. That is not built.

The change did not shrink the code. `cli/tunnel` went from 4,828 to 3,986 lines, and `prediction` from 1,616 to about 2,580, for the writes, the restores and the margins.
