# The combined gain of the restoration steps

Five changes were built side by side: [crankback](repair-crankback.md), the [diagnosis of sites](failure-diagnosis.md), the [repair window](repair-precedence.md),
[incremental plans](incremental-plans.md), and [turns on the cores](repair-cost.md). Their entries give each one's own gain, from the simulator or from 16 noisy cores.
This entry has their sum on quiet machines. No step was timed alone there.

## Method

600 real processes with default settings, on an otherwise idle virtual machine with 32 AMD EPYC cores. The baseline `7949f21` and the other commit alternated, three runs each.

```sh
benchmarks/failure_matrix.py workloads/pomona-600 --moments quiet burst-20 --runs 1 --no-control --long-moments --compact
```

A cell lists the p99 of each run in ms, with the [letters](../docs/report.md#the-failure-matrix) of its missed guards. The options leave out the guard on requests in a burst, and that on paths after 10 s.

## Before the steps

`5c6b2c9` has the restructured core and no speed work. The baseline's first run had 281 s of steal time, its second 64 s, and all others under 7 s.

| | Link | Conduit | Site |
| --- | --- | --- | --- |
| Quiet, baseline | 291, 67, 63 | 85, 36, 39 | 636 S, 936 S, 854 S |
| Quiet, `5c6b2c9` | 65, 67, 65 | 37, 38, 37 | 671 S, 582 SQ, 537 S |
| Burst, baseline | 449 S, 520 S, 363 S | 141 S, 898 S, 362 S | 1,218 S, 1,560 S, 1,290 S |
| Burst, `5c6b2c9` | 339, 406, 366 | 453, 347 S, 366 | 1,489 BS, 1,450 S, 2,000 S |

So the restructuring made a quiet site faster, a site in the burst slower, and changed nothing else beyond noise.

## With the steps

The first run of `f06a6ee6` had 248 s of steal time, the baseline's first two had 61 and 76 s, and the others about 10 s.

| | Link | Conduit | Router | Site |
| --- | --- | --- | --- | --- |
| Quiet, baseline | 61, 64, 61 | 36, 34, 37 | 158 U, 138 U, 144 U | 992 S, 406 S, 1,037 SQ |
| Quiet, `f06a6ee6` | 23, 21, 24 | 34, 34, 37 | 42 U, 33 U, 39 | 94, 67, 65 |
| Burst, baseline | 940 S, 412 S, 390 | 245 S, 790 S, 310 S | 707 S, 1,207 S, 1,027 SUR | 1,347 S, 1,342 S, 1,305 S |
| Burst, `f06a6ee6` | 30, 28, 28 | 54, 64 R, 35 | 47 U, 40, 44 U | 86, 74, 75 |

The medians of the cost, as CPU seconds; thousands of frames; thousands of signaling messages:

| | Link | Conduit | Router | Site |
| --- | --- | --- | --- | --- |
| Quiet, baseline | 4.4; 36; 17 | 4.8; 41; 52 | 6.6; 50; 42 | 12.7; 84; 153 |
| Quiet, `f06a6ee6` | 3.9; 36; 20 | 5.2; 48; 70 | 5.3; 45; 45 | 8.8; 72; 146 |
| Burst, baseline | 13.5; 77; 97 | 16.3; 105; 148 | 43.5; 170; 132 | 82.4; 346; 291 |
| Burst, `f06a6ee6` | 11.1; 72; 100 | 14.8; 99; 163 | 39.3; 218; 187 | 101.5; 549; 530 |

## Harder cases

`d9628189`, for the busiest conduit, with `--moments wave second-50` and with `--tight`. A second number is the p99 by bandwidth. The steal time was 4 to 123 s a run.

| | Baseline | `d9628189` | CPU s, baseline; now |
| --- | --- | --- | --- |
| Wave | 132 Q, 105 Q, 114 SQ | 62 Q, 59 Q, 33 Q | 20; 20 |
| The second conduit, 50 ms later | 654 S, 794 S, 660 S | 96 M, 123 M, 72 M | 12; 10 |
| `-tight`, quiet | 189, 122, 106 | 54, 80, 62 | 9; 8 |
| `-tight`, burst | Over 2,000 BS in each | 103/362 S, 140/920 S, 108/296 S | 108; 115 |

The guard on path lengths after a second failure held in the baseline, so part of that gain comes from longer paths.
These runs broke no promise. On 16 cores that also ran compilers, the burst on `-tight` had working tunnels read `unconfirmed`. There, a site and then a conduit
on `-tight` (`--phases site:second-50,site:second-50 --rest-ms 8000 --seed 9`) had 5 and 8,042 violations, among them tunnels that were up 2 s after the failure. That is not traced.

## What the figures say

- We expected that only far fewer messages could bring a site near 100 ms. That guess was wrong. The messages hardly fell, and a quiet site is still 15 times faster:
  the order of the work decided, because everything but the repairs now leaves the first 110 ms.
- The planned cut of a conduit, which was already the good case, gained nothing, and sends a third more messages. It is the one to profile next.
- A router's or a site's loss in the burst causes more messages than before, and the site more CPU time. Their restoration ends within 90 ms, so that cost comes afterwards. It is not traced.
- The whole benchmark took 12% less CPU time, far from the aim of half.

## Later commits

`83aaa7a0` ends the steps above. `01ca35c3` adds the [renewed window and batches](repair-batches.md), still with a cap of 210 ms, and [spread retries](spread-retries.md). The baseline's column alternated with `01ca35c3`,
whose runs had 143, 82 and 6 s of steal time, against 10, 189 and 84.

| | Baseline | `83aaa7a0` | `01ca35c3` | CPU s, baseline; `01ca35c3` |
| --- | --- | --- | --- | --- |
| Quiet conduit | 37, 35, 38 | 29, 29, 30 | 29, 30, 30 | 5.5; 4.8 |
| Quiet site | 954 S, 841 SQ, 826 S | 60, 62, 57 | 65, 77 R, 61 | 12.9; 8.7 |
| Burst, conduit | 353 S, 764 S, 857 S | 44, 47, 39 | 42, 47, 44 | 49; 12 |
| Burst, site | 1,462 S, 1,256 S, 1,203 S | 73, 109, 103 | 73, 82, 93 | 87; 91 |
| Wave, conduit | 78, 65 Q, 63 | | 37, 63 Q, 39 Q | 17; 19 |
| `-tight`, quiet | 102, 112, 92 | | 394 SR, 68, 72 | 8.6; 8.7 |
| `-tight`, burst | Over 2,000 BS in each | | 118/937 S, 119/130 S, 108/2,000 BS | 108; 112 |

The whole benchmark took 15% less CPU time than the baseline's. The site in the burst and the wave improved, and the conduits did not. **`-tight` may have become worse:** `d9628189` had 62 ms when quiet,
and 362 ms by bandwidth in the burst. The two commits were not timed against each other, and the ranges overlap. By bandwidth, a few large tunnels decide the figure.
