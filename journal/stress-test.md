# The stress test of 0.3.0

**Question.** Do the new features hold at ten times their usual size, refuse input past their limits, and stay level for 30 minutes?

A model that had not written the code ran this on `96cb9b64`, optimized, unless a row says otherwise. Other builds and labs shared the machine and its disk, with load averages of 250 to 650, so each time is an upper bound
from one run. The small cases use a ring of four routers on three cores. There, each router and each command had a data segment of 1 GiB. A second client pinged the head-end every 5 ms, which shows a stall of its event loop.

## Ten times the size

| Axis | Case | Result |
| --- | --- | --- |
| Protected tunnels | All 40,000 of `pomona-600`, at a third of their bandwidth, on 16 cores | No violation. The p99 of a conduit's cut was 71 ms, and of a site's 626 ms |
| The same | At their full bandwidth, so that 13,379 are refused | **146 violations.** The load took 102 s and 1,240 CPU s. 27 requests timed out five times, and tunnels switched over without a fault. No adjacency was lost. The profile of a smaller case is flat. [Open](bugs/overload_collapses_network.md#protected-tunnels-that-do-not-fit) |
| Prefixes and customers | One head-end with 20,000 protected tunnels, each with 64 prefixes and its own customer of 256 bytes | The load took 20 s and 217 MB. No list took over 0.3 s, and no ping over 145 ms. Ready 4.6 s after a lost disk |
| The same | `router restart` of that head-end | It was silent for 1.5 s, and **10,701 tunnels switched over**, with outages of 1.9 s. The [known issue](bugs/large_head_end_restart_expires_evidence.md) had been seen only with 40,000 tunnels |
| Forwarding streams | 0, 2, 20 and 240 clients while 20,000 such tunnels, unprotected, are repaired | The slowest ping took 182, 236, 340 and 859 ms, and 269 ms with 240 read-only clients. No other adjacency ended. 40 clients that never read cost no memory of note. A first attempt saved only 3,000 of its tunnels, while `lab cut` took 7 s; we assume a stalled disk, and did not trace it |
| Change records | 200,000 at one head-end, with `max_change_bytes` at 16 MiB | Ready 0.5 s after a lost disk. One query takes 1.3 s and 200 MB. **32 at once killed the router**: finding 1 |
| Tokens | 1,000; 10,000; 100,000 | **A ping took 5, 89 and 807 ms**, in turn with those of the second client: finding 2 |
| Stored outages | 1.6 million at one head-end, in 197 MiB, after finding 1's fix and at `-O1` | A customer's report takes 0.1 s, all tunnels' 0.5 s, and a link's 1.4 s. The router stays under 82 MB |

**The monthly report** (target: 3 s). `pomona-600` ran on 16 cores with 40,000 tunnels. A script had inserted 25 outages for each into the routers' files, so that they held 1,040,000 with those of the restart. The files were in the page cache.

| Command, with `--since 31d` | s | MB | Outages |
| --- | --- | --- | --- |
| `availability --customer Acme --csv`, 4,000 tunnels | 0.23, 0.17, 0.14, 0.13 | 53 | 104,000, as inserted |
| `availability --csv` | 0.57 | 87 | 1,040,000 |
| `outages --customer Acme --csv` | 1.8 | 265 | 104,000 |
| `outages --csv` | 17 | 2,471 | 1,040,000 |
| `outages --by-failure`, where almost each is a failure of its own | 38 | 8,063 | 1,040,000 |

`outages` and `changes` build a JSON tree of all rows. Within 1 GiB, 1.6 million outages end with "out of memory" after 10 s, and 200,000 changes after 1 s. They have no stated limit, and that was not changed.

## Past the limits

Each of these got a 400 or status 2 that names the field and its limit: 65 and 200,000 prefixes, nine malformed ones, a customer of 257 bytes and of 3 MB, a reason of 1,025 bytes, a token's name of 5,000 bytes,
`limit`, `cursor` and times out of range, five values of the new `[limits]`, and `--growth`, `--parallel`, `--protected` and `--month` out of range. The API took at most 120 ms.
Tables of over 200 MB with 80,000 prefixes or 900 kB of customer in each row took 2.4 and 1.7 s. The limit of 524,288 labels was not reached.

## The soak

`ac199180` ran `pomona-60` for 30 minutes: 4,000 tunnels, 400 of them protected, 20 requests a second, and a conduit's cut every 20 s. Ten routers had a forwarding stream, and an `availability` report ran every minute.
Two such labs shared three cores, one on the disk and one on tmpfs, beside builds at the lowest priority. The machine's load was 40 to 594, and 36 s were stolen from these cores, all in minutes 21 to 24.
**Neither had a violation or lost an adjacency without a fault**, in 36,234 requests and 90 cuts each.

| On the disk, at minute | 1 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- |
| PSS of a router, mean and largest, MB | 4.35; 7.3 | 5.64; 9.1 | 5.90; 9.2 | 5.92; 9.4 |
| Saved requests and changes; outages, MB a router | 1.17; 0.33 | 1.22; 1.20 | 1.28; 1.27 | 1.33; 1.32 |
| Descriptors; threads of all 60 | 2,346; 360 | 2,313; 360 | 2,317; 360 | 2,306; 360 |
| A request, p50 and p99, ms | p99 44 | 7.3; 47 | 6.6; 42 | 5.7; 46 |
| The report, s | 0.19 | 0.22 | 0.52 | 0.44 |

The worst minute's p99 was 210 ms. The p99 of a cut had a median of 36 ms, and was at most 111 ms. On tmpfs, memory and files were within 0.02 MB on average, and the p99 was 41 and 43 ms at minutes 10 and 30.
The files grow with the records, far below their limits, so the run does not show the levels that those set.

An earlier trial of 20 minutes, at `-O1` and beside the stress cases, had 9 violations: replicas were unresponsive for some seconds, at about the time at which the shared disk stalled.

## Findings

1. **Concurrent queries of records passed the API's memory limit (fixed).** The limit is checked when a request arrives, and a snapshot counts once it exists. Every older list is built at once, but records are read on another thread,
   so all waiting queries had passed. A read-only token sufficed. The connection now checks again when the result arrives, and the router copies its changes for one query at a time. The same 32 queries peak at 462 MB, and 15 get 503.
2. **A request hashed its token once for each listed hash, and a token file had no limit (fixed).** Three million lines killed the router at a reload. A token is now one lookup of its hash: a ping takes 0.1 ms with 9,990 tokens,
   and their reload 32 ms. A file with over 10,000 values is refused.
