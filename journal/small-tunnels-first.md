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

The smallest tunnels, up to a fifth of the bandwidth, go first, and the others follow by priority with the largest first. This replaces the restart with the smallest first, and so meets the guard on bandwidth.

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
