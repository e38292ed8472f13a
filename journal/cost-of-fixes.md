# What the corrections after 0.3.0 cost

## Problem

The corrections after 0.2.0 doubled the slow restorations, and nobody noticed. So each batch of corrections in the core now alternates with the release, on 32 cores that run nothing else.

```sh
make build
pomona workload generate workloads/pomona-600 --seed 6101 --phases conduit:quiet,site:quiet,conduit:burst-20,router:burst-20 --output matrix
pomona lab run matrix --fresh --report report.json
```

## Runs

Each cell has the p99 restoration time in ms of three runs, in their order. No run had a violation or lost an adjacency without a fault.

| Commit | Conduit | Site | Conduit in the burst | Router in the burst | CPU s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 31, 36, 41 | 80, 70, 59 | 49, 50, 55 | 60, 66, 52 | 498, 510, 486 |
| `c728e622`, just after the liveness thread was enabled | 49, 45, 49 | 151, 122, 135 | 97, 88, 89 | 94, 90, 90 | 565, 559, 555 |
| 0.3.0, again | 40, 31, 35 | 72, 73, 74 | 47, 40, 46 | 56, 42, 52 | 478, 468, 498 |
| `3f9678bb`, in which the loop wakes no thread during a repair window | 39, 38, 33 | 78, 96, 91 | 53, 58, 60 | 74, 70, 72 | 555, 564, 553 |
| 0.3.0, on EPYC cores | 35, 31, 37 | 69, 72, 76 | 47, 45, 52 | 55, 141, 58 | 496, 553, 500 |
| `9d073503`, with all changes below but the digests | 34, 33, 42 | 73, 89, 80 | 68, 53, 75 | 61, 63, 57 | 534, 539, 545 |
| 0.3.0, on a busy host | 33, 101, 42 | 78, 455, 107 | 47, 284, 76 | 61, 271, 70 | 514, 681, 549 |
| `34107e54`, the first with repairs around a whole region | 31, 48, 48 | 100, 237, 127 | 64, 83, 78 | 61, 108, 90 | 557, 691, 694 |
| 0.3.0, on a quiet host | 30, 37, 31 | 80, 75, 71 | 46, 55, 52 | 49, 67, 48 | 488, 527, 512 |
| `3ba713f0`, with all changes below | 36, 35, 37 | 88, 75, 92 | 61, 63, 73 | 67, 59, 71 | 523, 496, 521 |
| 0.3.0, quiet | 32, 35, 33 | 75, 82, 72 | 52, 56, 42 | 53, 50, 67 | 492, 509, 494 |
| `38e73383`, with outage copies, witnesses and younger evidence | 35, 36, 41 | 90, 84, 82 | 74, 75, 83 | 92, 72, 60 | 745, 748, 772 |
| 0.3.0, quiet | 35, 29, 32 | 71, 70, 66 | 53, 65, 47 | 54, 56, 52 | 492, 499, 477 |
| `e0f40023`, which merges the copies' patches | 33, 35, 36 | 109, 133, 83 | 91, 74, 65 | 76, 76, 63 | 637, 630, 643 |

The host took 518 s from the second of those runs of 0.3.0, and 37 s from the third of `9d073503`. Idle, with 40,000 tunnels, they needed 0.87, 0.83 and 0.84 cores, and 1.08, 1.05 and 1.24.
On the busy host, the cores waited 81, 426 and 99 s in the runs of 0.3.0, and 11, 456 and 339 s in those of `34107e54`, so only the first of each compare. On the quiet one, they waited at most 38 s.

**So the table is not yet back at the release's figures.** By the medians of `3ba713f0`, the CPU time is 2% higher, which is within the spread, but the four failures take 16, 17, 21 and 37% longer. `9d073503` was 29% higher when idle.

**`e0f40023` is further from them:** 29% more CPU time, and 9, 56, 40 and 41% longer. One profile each of `9c0b7c71` and `38e73383`, with 600 routers on 16 shared cores, had 255 and 317 CPU s.
The event loops' own code took the same time. The difference was in the kernel's wake-ups and disk writes, in SQLite, and in the liveness threads, which took over a third more.
That points at the [outage copies](outage-copies.md) and at [younger evidence](bugs/repaired_tunnel_has_down_event_after_silent_cut.md); neither was timed alone at this size. Merging the patches saved 111 s, but the site's runs were slower, which is unexplained.

## Forty routers a core

One run each of `5b6c5ee4` on 16 cores of a busy machine. Neither lost an adjacency.

| Workload | Violations | 0.3.0, earlier runs |
| --- | --- | --- |
| 200 faults, seed 20400001, 400 protected tunnels | 100. The ten that the report lists are working tunnels that read `unconfirmed` | 62,248 and 33,161 |
| 40,000 protected tunnels, of which 26,000 fit | 18. The listed ones are writes that timed out | 146 |

A repetition of the first 104 s had 94, all on paths through one router that had been paused. Two with `c25da82f` at `-O1` had none. [The probable cause](bugs/acceptor_of_slow_link_has_no_address_for_its_thread.md) is not proven.

## A machine's loss and full links

These ran in the same alternation. The loss pauses the 150 most central routers 200 ms into a burst. No run of it reached 97% of the planner's bandwidth within 2 s.

| Machine's loss | Bandwidth after 2 s, % | p50, ms | CPU s of the run | Refused; failed requests of the burst | Violations |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, busy host, seed 1 | 88.6, 89.2, 93.0 | 1,204, 1,158, 1,115 | 537, 521, 464 | Not noted | 0, 0, 0 |
| `34107e54` | 94.7, 89.4, 88.5 | 1,015, 1,157, 1,182 | 478, 648, 626 | Not noted | 0, 0, **1**: a working tunnel read `unconfirmed` |
| 0.3.0, quiet host, seed 7207 | 93.9, 94.9, 92.7 | 1,124, 1,135, 1,103 | 477, 482, 485 | 91, 73, 63; 907, 824, 1,090 | 0, 0, 0 |
| `3ba713f0` | 95.5, 96.3, 95.9 | 1,022, 1,021, 958 | 417, 425, 404 | 239, 202, 183; 1,215, 1,092, 998 | 0, 0, 0 |

That is less than the [98.3% of one run with seed 1](machine-loss.md), and far less than the simulator's gain. More requests of the burst are refused, which was not traced; the checker called no refusal needless.

| `-tight`, a conduit in the burst, seed 7207 | 97% after, ms | Bandwidth after 2 s, % | p99, ms | Last verdict, ms | Requests that failed |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 115, 106, 82 | 99.2, 99.0, 100 | 110, 97, 84 | 3,043, 3,285, 3,553 | 9, 15, 13 |
| `3ba713f0` | **726, 788, 316** | 98.6, 98.0, 98.7 | 627, 104, 120 | 4,031, 3,619, 3,790 | 0, 1, 0 |

**That is a regression.** On Xeon cores, one run each of `f9383c67` and `2291e9d6` took 124 and 125 ms, with 98.8 and 98.4%, and their last verdicts came after 2.9 and 2.1 s. [full-cuts.md](full-cuts.md) has the work on this case.

Seed 8311 alternated on a quiet host too, with no violation. `ce4023ae` still spreads a request's retries after one refusal. A slowest tunnel of 2,000 ms is one that the planner restores and the routers did not.

| Case | Commit | 97% after, ms | Bandwidth after 2 s, % | p99, ms | Slowest tunnel, ms | Metric ratio | CPU s of the run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `-tight`, a site | 0.3.0 | 310, 271, 239 | 99.2, 99.8, 99.7 | 350, 587, 351 | 1,921, 1,943, 1,920 | 1.16, 1.20, 1.17 | 336, 350, 343 |
| | `ce4023ae` | 358, 402, 394 | 99.7, 99.8, 99.1 | 371, 415, 376 | 1,765, 1,048, 833 | 1.15, 1.13, 1.13 | 324, 330, 327 |
| `-overloaded`, a conduit | 0.3.0 | 517, 568, 773 | 107, 109, 103 | 975, 823, 837 | 1,969, 1,781, 1,920 | 1.04, 1.01, 1.02 | 560, 560, 556 |
| | `ce4023ae` | 520, 475, 622 | 108, 112, 106 | 1,337, 1,094, 1,073 | 1,972, 1,987, 1,893 | 1.06, 1.10, 1.12 | 616, 625, 659 |
| `-tight`, a conduit in the burst | 0.3.0 | 107, 91, 81 | 98.9, 99.4, 99.2 | 116, 86, 72 | 2,000 in each | 1.11, 1.12, 1.11 | 370, 369, 382 |
| | `ce4023ae` | 108, 133, 209 | 100, 99.3, 99.7 | 102, 232, 213 | 1,448, 2,000, 2,000 | 1.11, 1.12, 1.11 | 362, 398, 373 |

The last verdicts of that burst came after 3,424, 2,792 and 2,883 ms with 0.3.0, and after 3,618, 3,673 and 3,716. 0.3.0 failed 12, 7 and 14 requests, and `ce4023ae` none.
**So the simulator's gains on full links did not appear on real processes.** Only the shortage's bandwidth and the site's slowest tunnel came sooner, and the shortage's paths are longer.

`ac3c06a4` spreads requests later again, and its preempting restorations wait for [unproven failures](bugs/region_loss_refuses_request_on_live_link.md). It alternated with no violation. The cores waited 121 s in the first run of 0.3.0, and at most 33 s in the others.

| Commit | A machine's loss, seed 9413: bandwidth after 2 s, % | 97% after, ms | CPU s | `-tight` in the burst, seed 7207: 97% after, ms | Last verdict, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 90.0, 91.1, 92.4 | Never | 587, 527, 471 | 112, 98, 62 | 3,276, 3,250, 3,150 |
| `ac3c06a4` | 95.8, 97.3, 97.6 | Never, 1,915, 1,973 | 468, 428, 418 | **311, 700, 198** | 4,196, 3,372, 3,518 |

So that wait costs nothing visible, and the regression on `-tight` remains.

## The upgrade

At `d42966d6`, `router restart --all` upgraded `pomona-600` from 0.3.0 in one run on 32 cores, with 40,000 tunnels, 400 more with a standby path, 20 writes a second, and an availability report every 5 s.
It took 53 s, and at most 558 ms for a router. No tunnel had an outage or changed its path, and no write was lost. Two of 1,058 writes got 503.

## Which correction costs what

One run of each build under `perf` on 32 quiet Xeon cores, in CPU-seconds of all samples. The runs took 447 and 513 s by the routers' own count, and the site 56 and 69 ms.

| Part | 0.3.0 | `f9383c67` | The site's first 72 ms: the difference |
| --- | --- | --- | --- |
| **The liveness threads** | 0 | **57** | 0.075 |
| ... their lists of LSPs; `sendmmsg`; OpenSSL; waiting and receiving | | 21; 9; 7; 8 | |
| The event loops | 386 | 402 | 0.17 |
| ... waking the thread | 0 | 4.3 | |
| ... `EvidenceTable` and the sessions | 6.7 | 6.4 | 0.04 |
| ... the C library, mostly its allocator | 56 | 60 | 0.056 |
| ... `sendmmsg`, for their own keepalives | 7.0 | 6.4 | |
| The threads that write files | 54 | 55 | 0 |

So the [liveness thread](liveness-thread.md) is nearly all of the added CPU time, and no bisection was needed for that. Three of our suspects cost nothing that we could see: the outages that are stored when they open
(131,858 and 131,637 calls of `fdatasync`), the path hints, and the priority that the thread gives a late loop (1,199 calls of `setpriority`, of which about 600 are the threads' own).

The thread had 527,000 wake-ups for about 156,000 ticks. A teardown published its hop once more, with the time at which the loop had last listed it. That time is old on a relayed link, so the hop seemed overdue.

## Method for small changes

`benchmarks/mixed_lab.py` runs several builds in one lab, and rotates them over the routers. With 152 routers and 10,000 tunnels on 8 busy cores, the threads that write files, which no variant changed, agreed within 1 to 2.5%, and the variants without an effect within 1%.
It hides what a change saves at other routers. Each figure below is one set of rotations.

```sh
benchmarks/mixed_lab.py WORKLOAD old/bin/pomonad build/bin/pomonad
```

## Each change's own gain

| Change | CPU time saved |
| --- | --- |
| The thread's LSPs lie in one array for each upstream link and point to their evidence; no teardown wakes it; its commands share blocks | 45% of the thread, 2.5% of the loop, **5.8% in all**, in two sets |
| The state of a batch's LSPs is prefetched | **4.9% during repairs**, 2.5% in all |
| The head-end prefetches its tunnels and the names of their links | Not isolated. Its two functions went from 2.9% of a repair's samples to 1.2 and 1.6%, in labs of different sizes |
| A command for the thread waits for no earlier store, and the evidence is prefetched | Not isolated. Those functions went from 2.5% of a repair's samples to 1.4% |
| Nettle encrypts the datagrams, with no stored context | 12% of the thread, **7% of an idle lab**, 2.5% in all |
| A loop sends its digests once for each change of the database, and not on every tick of the next 1.5 s | 37% of the loops' keepalives and 14% of all frames, in one simulated run. It was not timed |
| A commit resolves no directory | Not timed. `stat` had 0.3% of a run |

**Nettle is a second cryptographic library,** beside OpenSSL for TLS. Every Debian system has it. OpenSSL 3.0 looks up parameters by name for each datagram, and each of a router's 32 contexts is cold when its turn comes: 1.8 µs a call, against 0.3 in a loop.
One OpenSSL context for each thread, with a new key for each datagram, saved only 3% of the thread. Nettle with a stored context for each link saved 11%. The datagrams' cipher no longer follows the host's OpenSSL configuration.

**Prefetching** had [failed before](repair-cost.md), by a measure that could not resolve 5%. The hottest lines of a repair are the first reads of an LSP's hop, ledger entry and evidence, which no slice has touched for seconds.

## What failed

| Option | Result |
| --- | --- |
| Prefetching all 16 KB of a router's modules at each wake-up | 0% |
| jemalloc, whose cache reads no free block; with huge pages | 0.5%; 3.1%. Half of `malloc` is that read, but the miss only moves to the first write |
| The whole heap on huge pages | 2.3%. Not adopted: it adds up to 2 MB to each router, and a page fault may then wait for the kernel's compaction |
| glibc without fastbins and with a thread cache of 200 | 1.2%. Only an environment variable sets the latter |
| A cache for OpenSSL's two record buffers | 0% |
| Ticks of all threads on a common grid of 25, 50 or 200 ms, so that they find warm caches | 0.123, 0.111 and 0.133 cores for 152 idle threads at `-O1`, against 0.115 and 0.128 without |
| Fewer allocations | Not built. Apart from OpenSSL, no caller makes 3% of those of a repair |

## What still costs time, and what stands in the way

- **The liveness thread** still took about 35 of 385 CPU-seconds in one run on 16 cores. It stays, since it ended the false `unconfirmed` of saturated machines. A tick of 8 links costs 140 µs, half of it in the kernel, so 600 idle threads need over 0.4 cores.
- **The loop's tick** costs 80 µs although it mostly sends nothing, which is 0.25 to 0.3 idle cores. A tick of 1 s would come near the goal of 0.6. But the tick also measures the loop's lag, and the thread lets evidence pass a sleeping loop's last progress by only 80 ms.
- **The conduit in the burst is unexplained.** The protocol does no more work there: with `--cores 32`, the simulator takes 27, 63, 45 and 58 ms for the four failures with 0.3.0, and 25, 62, 44 and 48 with `9f3c2e51`. On 16 busy cores, one run each took 69 and 59 ms.
  With 152 routers on 8 cores, alternating, 0.3.0 took 41, 31, 38 and 31 ms, and `9f3c2e51` 44, 33, 37 and 37. Without the raised priority of the threads that write files it took 40, 38, 33 and 39, so that is not the cause. The next step is a profile of that failure on 32 quiet cores.
- **A repair's profile is flat:** the kernel has 23%, TLS 11% and the allocator 9%, and no function of ours has 1.5%. A site in 50 ms needs a third less.
