# Replicating saved requests

Tunnel requests and drains cannot be recomputed, and they must survive any two empty or rolled-back disks. The
protocol is in [docs/protocol/saved-requests.md](../docs/protocol/saved-requests.md). This entry records the
choices around its two rounds, and how well the tests detect a broken rule.

## State transfer, not log repair

The log is a map, and a replica that connects gets all of it. Shipping only the missing suffix would need a retained
history, compaction, and trust that equal positions mean equal content. A typical router has 67 tunnels, a few
kilobytes, and the limit of 20,000 is a few megabytes. The replica compares the state with its copy and writes only
the rows that differ, so a reconnect costs one small transaction. Suffix shipping was not built.
[stored-format-2.md](stored-format-2.md) replaced the whole-state transfer, and the pause during a change of replicas.

## Changing the replica set

Majorities of {a, b, c} and {a, b, d} need not intersect. Three designs were worked through on paper:

| Design | Outcome |
| --- | --- |
| Count the new replica once it has the state | Loses a write. Replace c by d, commit on a and d, restore the old configuration and lose the owner's disk: b and c both claim to be caught up, and neither has the entry |
| Wait for a majority of the old set, or for the retained replicas | The first cannot replace two dead replicas. The second loses a write if two removed replicas never learn of their removal and are both added again |
| "Caught up" holds for one replica set, and a new set needs one answer from every member | Chosen. It is the "all replicas" read of round 1 again, so a change reuses both rounds |

The cost: writes pause while a member of the new set is unreachable. `pomona router replace-replica` therefore
checks the new replica first.

## Promises

- A start that ends in round 1 leaves its promise on a minority, and a later start can choose a lower epoch without
  seeing it. That replica would refuse the owner forever. Letting it ignore its promise is safe with one owner, but
  not while an old machine still runs beside its replacement. So a ready owner repeats both rounds.
- The owner stores the promise too. It is then on three disks, like an entry, and survives the loss of two.
- Epochs start at the wall-clock time. Only `recover --accept-data-loss` needs that: its epoch must outrank replicas
  that it could not read. Two thirds of the exploration's seeds run with a frozen clock.

## Do the tests detect a broken rule?

Each rule was removed in turn. The seed is the first of 20,000 at which `fault_exploration_test.cc` failed.

| Broken rule | Seed | Also caught by a scripted test |
| --- | --- | --- |
| A restarted replica counts as caught up | 5 | yes |
| The own position is ignored | 49 | no |
| One acknowledgment commits | 84 | yes |
| Positions compare by index alone | 225 | yes |
| Commit precedes the own sync | 240 | yes |
| A replica acknowledges before its sync | 3,691 | yes |
| Round 2 starts before the promises are durable | 6,690 | yes, added afterwards |
| "Caught up" carries over to another replica set | 12,952 | yes |
| The owner answers before a majority stored the state | 13,601 | yes, added afterwards |
| A new replica set needs only a majority | none | yes |
| A higher promise on a minority is not passed | none | yes |

Random schedules reach the last five rarely or never, which is why each has a scripted test. The first schedule, one
frame or sync per step, committed only 4 entries per seed; adding whole round trips as a step raised that to 11.

A long run found one fault, at seed 175,714. The status showed a new replica as caught up before the owner's own disk
had the new set. After a second replacement and a lost disk, the owner then saw two replicas missing from its stored
set and waited for an operator. Nothing was lost. The status now waits for that write, and the code passes 200,000
seeds of 5,000 steps (`POMONA_LOG_SEED_COUNT=200000`).

## SQLite

`storage_benchmark` on ext4 on a shared virtual disk, random rows of 20,000, three runs:

| Rows per transaction | Time | Rows per second |
| --- | --- | --- |
| 1 | 0.50 to 0.54 ms | 1,900 to 2,000 |
| 16 | 0.95 to 1.2 ms | 13,000 to 17,000 |
| 256 | 8.2 to 10.9 ms | 24,000 to 31,000 |
| 5,000 | 55 to 76 ms | 66,000 to 90,000 |

So group commit decides the throughput. With 64 processes committing at once on a busy machine, none of these stood
out from the spread between runs (4,000 to 12,300 commits a second): 1 KiB pages, a checkpoint every 32 pages, a
preallocated write-ahead log, and normal instead of exclusive locking. Exclusive locking stays because it needs no
shared-memory file. It rules out SQLite's backup API, so `save_snapshot` copies the files and repeats the copy if the
write-ahead log started over meanwhile. That also works on a paused router, which may hold any lock.

After a failed `fsync`, Linux may mark the unwritten pages clean, so repeating only the `fsync` would acknowledge lost
data. The store repeats the whole transaction. `sync_failure_test.cc` discards the unsynced bytes to check that.

## Group commit at the head-end

The burst of `pomona-600` was slower than in 0.1.0, and path hints were blamed. That was wrong: in a profile of the burst, SQLite took 369 ms of CPU with them
and 374 ms in 0.1.0. The burst is bound by CPU time: 12.7 s, against 10.6 s. The difference was spread over the core, with no function above 2%. What both
releases shared was the number of commits. The setups of a batch end at different times, so 5,000 requests made 3,700, each with four syncs and six frames.

One run each on 24 shared cores, with `perf record -a`. CPU time is that of all routers while the burst's writes last.

| Longest wait for the batch's other setups | Commits | `duration_ms` | CPU, s | CPU of the initial load, s |
| --- | --- | --- | --- | --- |
| None | 3,651 | 476 | 12.0 | 173 |
| 50 ms | 1,607 | 462 | 11.7 | 172 |
| 200 ms | 703 | 266 | 8.5 | 128 |
| 200 ms, with `SCHED_BATCH` and a time slice of 3 ms | 844 | 353 | 8.2 | 123 |
| 200 ms, and hints written 1 s later | 1,417 | 376 | | 184 |

The wait is now a twentieth of the request timeout, 250 ms. Hints stay in their request's write, and a deletion now removes its hint in the same write.

Before the change, the core took 4.4 s, socket calls and waiting 2.5 s, the storage thread 2.0 s, libc 1.7 s and TLS 1.5 s. Path search was under 0.3 s.
Sending the burst takes about 100 ms, so a `duration_ms` of 100 on 32 cores allows 6.4 s in all. What remains is the cost of signaling and flooding frames.
