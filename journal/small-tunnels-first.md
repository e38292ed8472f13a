# Small tunnels get the shortest bypasses

## Problem

A quiet conduit on `pomona-600-tight` took 75 to 81 ms on 32 quiet cores, against a target of 50. Nearly every repair followed its plan and none was blocked, so the plan itself was slow.
A trace of each repair showed why. The plan placed priority 1, then 4, then 7, each with the largest first, so the short bypasses were full when the 2,450 tunnels of priority 7 came.

| Priority | Tunnels | Hops of a repaired path under 200 Mbit/s; from 2 Gbit/s | p50 in the simulator, ms |
| --- | --- | --- | --- |
| 1 | 431 | 9.5; 8.8 | 26 |
| 4 | 1,267 | 12.0; 11.2 | 31 |
| 7 | 2,453 | 16.6; 15.1 | 47 |

Some bandwidth must take the long way. But a repair costs the same messages whatever its bandwidth, and the tunnels under 500 Mbit/s are 71% of all and have 19% of the bandwidth.

## Options

The simulator with `--cores 32`, one run each, from the initial load on. Messages are those of the first 500 ms.

| Placed first, from all priorities | Conduit: p99 by count; by bandwidth, ms | Messages | `metric_ratio` | Site: bandwidth restored; tunnels; p50; p99, ms |
| --- | --- | --- | --- | --- |
| Nothing. In a [shortage](plans-in-a-shortage.md), a priority starts over with the smallest first | 69; 69 | 124,000 | 1.15 | 96.4%; 4,332; 58; 267 |
| Nothing, and always the largest first | Not run | | | 99.1%; 4,155; 59; 663 |
| The smallest, up to 10% of the bandwidth | 54; 53 | 97,000 | 1.09 | Not run |
| **Up to 20%** | 49; 52 | 90,000 | 1.10 | 99.5%; 4,247; 40; 555 |
| Up to 35% | 47; 49 | 93,000 | 1.11 | 98.5%; 4,182; 47; 568 |
| Up to 20%, and a hop costs 70% of a mean metric | 49; 49 | 90,000 | 1.14 | Not run |

## Decision

The smallest tunnels, up to a fifth of the bandwidth, go first, and the others follow by priority with the largest first. This replaces the restart with the smallest first.

Priority still decides a shortage. Once a tunnel lacks a bypass, the small tunnels of lower priorities give theirs up, and then only precede their own priority.
A first version did not let them precede even that, and restored 3,892 tunnels on the fresh network below.

**The price** is in a shortage: fewer tunnels return, and the p99 by count rises. The tunnels without capacity are now of medium size, and half of them find room late, through their head-ends.

| Simulator, before → after | p50; p99, ms | Tunnels restored | Bandwidth restored | `bandwidth_restored_ms` |
| --- | --- | --- | --- | --- |
| `pomona-600`, conduit | 18; 24 → 17; 23 | All | All | 23 → 22 |
| `-tight`, conduit | 38; 69 → 28; 51 | All | All | 65 → 48 |
| `-tight`, site | 58; 267 → 41; 521 | 4,332 → 4,300 | 96.4 → 99.3% | Never → 486 |
| A fresh network (seed 21, headroom 0.75), whose conduit is a shortage | 48; 403 → 46; 440 | 4,527 → 4,316 | 100.6 → 99.6% | 312 → 265 |
| `-overloaded`, conduit | 43; 1,106 → 54; 829 | 2,090 → 2,100 | 110 → 107% | 515 → 525 |

Planning took 6% fewer work units on `pomona-600`, and 13 to 23% fewer on the three other networks.

## Real processes

`-tight` on 32 EPYC cores, alternating, before the [longer wait for a site](failure-diagnosis.md#a-longer-wait-for-a-site). The earlier commit also had a profile-guided build. No run broke a promise or missed the guard on the metric.

| | Before | After, `cf6dc5f9` |
| --- | --- | --- |
| Steal time, s | 4, 26, 1 | 3, 0, 41 |
| Quiet conduit: p99 by count, ms | 74, 78, 59 | 52, 49, 66 |
| By bandwidth | 72, 74, 61 | 53, 51, 67 |
| Site: bandwidth restored, % | 97.0, 96.8, 96.6 | 98.2, 96.8, 98.8 |
| `bandwidth_restored_ms` | Never, three times | 479, never, 509 |
| p99 by count, ms | 229, 192, 169 | 395, 205, 572 |
| The guard on requests | Held | Missed twice, with 197 and 592 ms |

An alternation of `ca65520a` and `96cb9b64` had shown a regression of the conduit, from 66, 61 and 73 ms to 75, 81 and 80, with a fifth more messages. Its commit was not found; this change more than removes those messages.
The cut in the burst had not regressed: `96cb9b64` restored 97% of the bandwidth within 81 to 99 ms.

Three single runs on 16 busy cores followed. With this change the cut in the burst took 123 ms for 97%. With the longer wait too, the site restored 97.1%, with a p99 of 179 ms.
On the fresh network, conduit and site restored 99.5 and 99.2% with p99s of 1,554 and 854 ms, but a fifth and a half of their repairs found no entry in a plan.

## What stands in the way

- **The conduit is at twice its limit** of 27.5 ms, and just over its target. It still sends about 90,000 messages, against 59,000 on `pomona-600`, and is bound by the [cost of a frame](time-budget.md).
- **The site misses the guard of 99% on real processes,** although the simulator meets it. The runs with the least bandwidth have the shortest p99, like the old order. Probably their plans have drifted toward it:
  an update keeps the smallest bypasses first, so it evicts the largest, and a tunnel without a bypass never displaces a kept one. That was not traced. A priority in a shortage could be placed from nothing once its inventory has settled.
