# Copies of the outage file

**The problem.** Customers are credited from the outage records, nothing can recompute them, and they were on one disk ([bug](bugs/outage_records_are_not_replicated.md)).
A file has up to 256 MiB, its rows change after they are written, and a corrected clock can move all of them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Entries of the request log | Four routers would hold 256 MiB each in memory, every start would verify them, and a cut would add thousands of commits beside the clients' |
| Immutable rows that merge as a set | No start would wait, and a late replica could still contribute. But a merge must join two time scales, two sets of service periods and two sets of IDs, with rules that the sessions already have once |
| Triggers that number each changed row | A second index and tombstones in every file, and a row codec of our own |
| Pages of the write-ahead log | At least 4 KiB for each touched index, and SQLite offers no interface to them |
| **Patchsets of SQLite's session extension, and the whole file where they do not fit** | Both are library calls. A fetched copy is exactly a rolled-back disk, which the store already joins correctly |

## Decisions

- **The core does not know the copies.** They need a disk and no decision of the router, so the daemon takes their frames out of the sessions. The simulator therefore does not cover them. The two roles take their jobs and frames through two functions, and the unit tests step them in virtual time on real files.
- **An empty file must never overwrite a copy.** So nothing is sent before the first commit of a session, and a session on a missing or old file starts only after half of the replicas have answered. That half meets every majority. An intact file waits only for the replicas that have had a session. My first version forgot a replica with its connection, and [lost records](bugs/old_outage_file_overwrites_copies.md).
- **The heartbeat had to travel too.** An idle file had no transaction for weeks, so its copy would have called those weeks unknown. An empty transaction every 30 s needs no second mechanism. One more follows each change, since a change is up to 1.9 s ahead of the time that its pass vouches for.
- **An outage in that overlap** was listed, but counted as unknown. The router's unknown time now starts after the last stored outage, and the time before it is unknown only for each tunnel, which yields to outages.
- **A restart waits for a running write of a copy,** since `execve` waits for a thread that syncs. So a transfer syncs each chunk, and a restart cancels a long check.

## Measurements

All with `-O1` programs on a loaded machine.

| What | Result |
| --- | --- |
| The thread of the copies, on 60 idle routers with 4,000 tunnels | 0.010 cores, a tenth of all their CPU time. A patch costs a replica about 1.7 ms, with its syncs |
| The same in the 8 s after a cut with 320 outages | 0.27 CPU s, beside 1.3 s of the event loops. It starts after the repairs |
| The same over 10 cuts in 40 s | 2.5 CPU s of 21 with a patch each second. 1.4 s with merged patchsets, and one patch in 8 s after a burst of 4. The two changes were not measured apart |
| A file of 233 MB to three replicas, one of which restarted meanwhile | 33 s. The slowest write of a saved request took 150 ms, and no router exceeded 24 MiB |
| Its fetch on an empty disk | 9 s |
| An upgrade from 0.3.0 one router at a time, a rollback and a second upgrade, with a lost disk after each upgrade | Every outage returned |

## What remains

A replica that is unreachable while its owner fetches may have later records than the others. They are overwritten when it returns, and that time stays unknown. They had not reached a majority.
After a crash, a stop or a restart with an unsent transaction, the replicas get the whole file, because the backlog is in memory.
Testers found four bugs in the first version, two of which lost records: a [closed session](bugs/old_outage_file_overwrites_copies.md) and an [unreadable file](bugs/deleted_outage_file_overwrites_copies.md) each let a comparison pass. Both were shortcuts that spared a start a wait.
