# Sharing the fact that a cut is full

## Problem

After a conduit's cut in the burst on `pomona-600-tight`, the last verdict came after 3.3 s and the slowest tunnel after 1.2 to 1.8 s. The targets are 1 s and 300 ms. A site there took 437 ms until 97% of the planner's
bandwidth was back, and a conduit on `-overloaded` 668 ms, against 200. [full-links.md](full-links.md) has the limits: about 700 ms for the verdict, and 120 ms for the others.

## Method

The simulator with `--cores 32` loaded a network once, and forked for each variant. Probes printed each state of each setup, and for each refusal the link's free bandwidth, the head-end's view and the record.
Each figure is one run, and the last verdict varies by about 100 ms between two runs that differ only in the phase of the records' ticks. The simulator overstates the cost of a byte, so each table names what it charged.

## What the traces showed

**Herding was confirmed, and its cause was that the existing scarcity reports failed under load.** For a whole second, head-end after head-end was refused by the same links, while its view showed their old records: 4,680 Mbit/s free where none was.

1. A router took no report while its log held 1,024. Receipts fell from 943,000 to 16,000 in 100 ms, and came back in waves.
2. A report traveled for 150 ms, and an attempt took 100 to 200 ms.
3. A report expired after 300 ms, back to a record that a late router renews only every second.
4. Only links with under a sixteenth free were reported, which told a large tunnel nothing.
5. Setups that fail further on kept taking and releasing a link's last bandwidth, and each change was a report.

**But knowledge is only a third of the problem.** An oracle gave each router the true ledgers, for free:

| `-tight`, the cut in the burst; 0.05 µs a byte | Attempts of requests | Last verdict, ms | Bandwidth restored |
| --- | --- | --- | --- |
| Unchanged | 16,300 | 1,854 | 95.7% |
| The oracle, 60 ms old | 13,800 | 1,379 | 97.9% |
| The oracle, 20 ms old | 12,000 | 1,185 | 99.0% |

The other attempts lose true races: the room is there when the head-end searches, and hundreds of others see it too.

## What each change gains

| `-tight`, the cut in the burst; 0.05 µs a byte, but 0.3 µs a report | Attempts | Last verdict, ms |
| --- | --- | --- |
| Unchanged | 15,500 | 1,654 |
| **Reports travel for 400 ms, are never sent back, and last up to 1.5 s during contention** | 13,100 | 1,306 |
| And an increase waits for 150 ms after the last report | 12,500 | 1,293 |
| Or: during contention, restorations spread at once and requests after one refusal | 11,600 | 1,265 |
| **Both, and any refusal is reported if the bandwidth has halved** | 11,000 | 1,293 |

The last three rows gain no time here, but they do in the shortages below. All rows from the third on also let planning wait for the end of the contention.

| The same at 0.02 µs a byte, two phases each | Last verdict, ms | Datagram hops in the first second |
| --- | --- | --- |
| The reports above | 1,253; 1,199 | 289,000; 261,000 |
| **No urgent records during contention**, or within 300 ms of a failure | 1,073; 1,257 | 257,000; 284,000 |
| The same, at a later commit and other phases | 1,194; 1,100 | 377,000; 291,000 |
| **And a proxy for ledger queries** | 1,121; 1,088 | 109,000; 132,000 |

Only the rule for contention is adopted. Without urgent records, the 99th percentile of the acknowledgments fell from 975 to 865 ms, and the work units by a sixth. The proxy took 10% off the CPU time of the first second, and 90 ms off the median refusal.
With no ledger queries at all, the last verdict came 190 ms sooner, which bounds what any proof can gain.

| `bandwidth_restored_ms`; attempts of restorations | A site on `-tight` | A conduit on `-overloaded` |
| --- | --- | --- |
| Unchanged, at 0.05 µs a byte | 447; 2,600 | 629; 10,100 |
| The longer reports alone | 432; 2,600 | Not run |
| All changes of the reports, and spreading at once | 362; 1,400 | 467; 3,700 |
| The same at 0.02 µs a byte and a later commit | 236 to 298; 600 to 1,000 | 338 and 402; 3,600 and 3,900 |
| And no urgent records, also for 300 ms after a failure | 236 to 267 | 326 and 390 |
| A later commit, without and with the proxy | Not run | 308 and 336; 276 and 294 |

On `pomona-600` the reports change nothing in the cut: its p99 in the burst is 39 ms with and without them.

### The proxy

The [poll](topology-poll.md) could carry the ledgers instead, but its results would hold every nearly full link for every head-end. A proxy needs no new message type, and a router of 0.3.0 that is chosen as one costs 300 ms.
It answers only with replies to queries that it sent after the head-end's arrived, so a refusal proves as much as before. The first version let a router be its own proxy, and then answered from within its own loop over the rounds.

## What failed

| Variant | Result |
| --- | --- |
| Each link that fills during contention is reported, before any refusal | Twice the reports. With a threshold of a third of the link, the last verdict came 300 ms later. On `-overloaded` it gained 15 to 60 ms |
| Late routers skip no urgent round | No fewer attempts, and a later last verdict |
| A random backoff of up to 150 ms from the third refusal on | 7% fewer attempts, and the last verdict after 2.1 s |
| Detours of any length up to twice the path, and six of them | 7% fewer attempts, 6% more hops, no sooner |
| Twice the random cost, on links with under a quarter free | Nothing |
| A first Path never waits at a full link; the poll starts at the fourth refusal | Nothing |
| A repair is abandoned after 6 searches | The p99 rose from 139 to 462 ms |
| A repair displaces unconfirmed requests of any priority | 1% more bandwidth, and as many tunnels stay down. It still [breaks the order of priorities](full-links.md#options-that-were-not-adopted) |
| The repair window lasts up to 260 ms | Nothing in the simulator, and it would delay requests beyond their guard |

## Real processes

One traced run of 600 routers on 32 cores, built with `-O1`, and without the proxy: the requests made 11,400 attempts, and the last verdict came after 3.1 s. It ended early, so its checks do not count.
Each round of ledger queries took 100 to 300 ms, and the last requests needed three to five. The cleanup's moves began at 1.5 s, beside them.

Optimized builds on 32 cores, with the workload's churn cut short. No run broke a promise, and in each 2 to 6 tunnels stayed down. The last verdict is the longest latency of a request.

| `-tight`, the cut in the burst | p99, ms | `bandwidth_restored_ms` | Bandwidth after 2 s | Last verdict, ms |
| --- | --- | --- | --- | --- |
| Seed 1, `f9383c67` | 189 | 712 | 97.9% | 2,316 |
| Seed 1, `2291e9d6` | 93; 84 | 94; 93 | 99.3; 98.6% | 2,005; 2,865 |
| Seed 7207, `f9383c67` | 87 | 94 | 99.5% | 2,488 |
| Seed 7207, `2291e9d6` | 114 | 361 | 98.0% | 1,887 |

**So no target is met, and these runs show no clear gain in the last verdict.** A fresh network of 152 routers on 8 cores, three runs each at `-O1`, had its last verdict after 683 to 700 ms, against 637 to 1,440.

### An open regression against 0.3.0

With seed 7207, alternating on a quiet machine, `3ba713f0` took 726, 788 and 316 ms until 97% of the bandwidth was back, and 0.3.0 took 115, 106 and 82. After 2 s they had 98.0 to 98.7% and 99.0 to 100%.
The last verdicts came after 3.6 to 4.0 s and 3.0 to 3.5 s, with at most one 503 against 9 to 15. In another pair, `f9383c67` took 124 ms and the new commit 125.

The figure has a threshold. About 3% of the bandwidth, in a few large tunnels, is still searching when the repair window ends, and the held requests then take the room. The cause of the difference is not proven.

| Simulator, seed 7207, at three costs of a byte | `bandwidth_restored_ms` | Attempts of requests | Last verdict, ms |
| --- | --- | --- | --- |
| Requests spread after one refusal | 637; 512; 606 | 11,900 | 919; 950; 1,118 |
| **After two, as in 0.3.0** | 498; 349; 336 | 13,200 | 851; 1,008; 1,055 |
| After one, and repairs displace requests of any priority | 638; 589; 532 | 12,300 | 1,125; 940; 1,112 |
| No early spreading, lasting reports or skipped records, and only links under a sixteenth are reported | 750; 527; 656 | 13,600 | 983; 1,312; 1,165 |

Spreading steers requests to the wide links, which the large tunnels need. So it is undone for requests, although the tables above still have it.
Real processes at `-O1` did not confirm the gain: 127 and 879 ms, against 492 before. The last row suggests that the other changes of this file are not the cause. The next step is to bisect between 0.3.0 and `f9383c67`, with ten runs a commit.

## What stands in the way

- **The last verdict.** Even the oracle leaves 12,000 attempts against a limit of 7,500. The last requests make 15 in a row, on paths of 20 to 30 hops, while a hop waits 5 to 15 ms for a core. Each failed Path releases some bandwidth of the cut,
  so an owner's reply often shows room, and a true refusal must try it. Only an order among the losers would end that, such as a queue at the cut.
- **The slowest tunnel.** In the simulator about ten tunnels stay down, whatever the window or the reports. Those that were read have 3 to 12 Gbit/s: requests have taken a part of a link of their planned bypass, and the cut's remaining room is in fragments.
  Small tunnels would have to move for them. On real processes all but about 60 repairs end within the repair window. The held requests then saturate the cores, and each further search of a repair takes 250 to 600 ms.
- **A shortage.** The tunnels without capacity start 50 to 90 ms after the failure, and need two to four attempts of 30 to 100 ms while the topology records flood.
