# Violations on few cores

## The problem

With labs on 4, 8 and 16 cores that shared one disk, `pomona-600` had violations in 7 of 9 runs, and the baseline `7949f21` in 2 of 9. Only each run's first violation was known.
There were two separate causes: stalls of the disk, and a real regression on 4 cores.

Unless a row says otherwise, each figure is one run at `-O2` on a virtual Xeon whose other cores ran builds and labs, with the driver on the routers' cores. Equal runs differ twofold in their restoration times.

## The disk

A probe beside the lab appended 4 KiB and called `fdatasync` every 200 ms. That took under 10 ms for most of the time, but **0.5 to 1.2 s** for seconds on end while another lab started, loaded or stopped.
A replica's answer can wait for five syncs in a row: a running commit with the two of its checkpoint, the header of the new WAL, and its own commit. So 0.6 s for each can exceed the timeout of 3 s.

The alarms `replica_unresponsive` and `storage_failed` came with such stalls, and the baseline raised the first one too. So they are true. Alone on an idle machine, three runs on 8 cores and one on 4 had none.

My first suspect was the outage records. `perf record -e ext4:ext4_sync_file_enter -e block:block_bio_queue` on 4 cores, at `183e14ba`:

| Phase | Baseline: syncs | MiB | Now: syncs | MiB | Of these, the outage file and its heartbeat: syncs | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start | 12,300 | 137 | 20,700 | 230 | About 8,400 | About 90 |
| Initial load | 60,500 | 1,802 | 81,800 | 2,355 | 14,500 | 240 |
| 40 s of cuts and churn | 20,200 | 442 | 33,800 | 678 | 11,900 | 147 |
| Burst | 8,800 | 240 | 10,900 | 330 | 2,700 | 40 |

So a run syncs 45% more often and writes 37% more, which makes a stall of a shared disk likelier. No outage has a sync of its own: 9,300 outages and the churn took 2,600, and the heartbeats 9,300.
Seven tenths of the syncs are the saved requests and their paths, as before: four copies, at about 30 KiB a commit.

Not built: postponing a checkpoint after a slow commit. It would shorten the chain from five syncs to three, which stalls of 1.1 s still exceed.

## The regression

On 4 cores the baseline had one violation, the disk's alarm. `96cb9b64` had **106,508 and 12,616**, nearly all working tunnels that read `unconfirmed` in the burst.
A scratch build logged every slice with its lag, CPU time and work units, and each head-end's oldest evidence. That showed five causes.

| Cause | Change | Its own gain |
| --- | --- | --- |
| Under load, every router originated a bandwidth record each second: 21 million copies a run, and about 1.3 of the 4 cores. The keepalives take as much, so the burst got a third of the machine, and lasted 8 s or more | A router that batches postpones a record for up to 5 s, while its changed links have over 10% free and that neither halves nor doubles. Ledger queries already guard every refusal | Flooding's work units halve. 12,616 violations became 22, and the run's 421 CPU s became 372 |
| Lease grace delayed the detection of a silent cut to 1.4 s at one end and 2.3 to 3.6 s at the other. The repairs then began as the evidence expired. A router at the cut worked for 9 ms, waited 370 to 470 ms for its next turn, and reported its tunnels down too late for P3 | A daemon announces a *silence limit* of 1.2 s, which lease grace does not extend: if it is late, its stall notice says so. A lag of over 33 ms at either end lengthens the limit | Runs with late down events: 6 of 9 before, none of 27 after |
| Only a repair window had the yields that make all turns cost the same. Outside it, the busiest routers starve | A late router yields after every slice | Yields for 1 s after the window: 73 and 79 slices were over 100 ms late after the silent cut, against 287 and 161 in simultaneous labs. Yields at all times: the oldest evidence in the load and the burst was at most 1,670 ms in six runs, and over 1,700 in a third of the others. That is weak evidence, and 32 cores were not measured |
| Two late slices during repairs made a router answer a write with 503, which relieved nothing | For 2 s after a repair window, only an average lag of 100 ms sheds load | Seen in one run before, and in none after |
| A burst or a cut saturates the machine within 100 ms, but lower age limits need a pass over the whole path. Paths of 18 to 20 hops had 250 ms to spare | The limits stay low for a minute after 3 s of late slices | The oldest evidence before the first cut fell from about 1,620 to 1,360 ms, for 10% more datagrams in that minute. Runs with a violation: 3 of 8 before, none of 5 after |

The silence limit was 1 s at first. The longest silence on a working link was about 700 ms in most runs, in the cold start, and 930 ms once while the lab stopped, so I added 200 ms and the term for the lag.
Even the first form lost no adjacency in a run on 3 cores, whose initial load had 15,000 violations. The simulator has no stall notices, so it announces no limit: a unit test and the runs on real processes cover it.

## What failed

| Attempt | Result |
| --- | --- |
| Each router lowers its nice value with the CPU time of its slices, by up to 15 | The longest lags stayed at 220 to 460 ms in three runs. It would also need a privilege |
| A late router reads its datagrams in every slice | No younger evidence, in one run |
| The age limits stay low only after 10 s of late slices | No effect on most routers, which add up 6 to 10 s on 4 cores. The unit test passed; only the traced ages showed it |

## The runs

```sh
taskset -c 0-3 benchmarks/overload.py workloads/pomona-600
```

No run lost an adjacency. All ran beside builds and other labs, so they are not the release's figures.

| Commit | Cores | Violations | The slower signaled cut's p99, ms | The silent cut's |
| --- | --- | --- | --- | --- |
| `7949f21` | 4 | 1, of the disk | Over 2,000 | Over 2,000 |
| `96cb9b64` | 4 | 106,508; 12,616 | 942; 1,061 | Over 2,000 |
| `2faa803d`, traced | 4 | 0; 0; 0; 0; 0 | 470; 317; 431; 693; 321 | 1,418 to over 2,000 |
| `e08d964e`, with all changes | 4 | 0; **3**; 0 | **803**; **726**; 313 | 1,838 to over 2,000 |
| `e08d964e` | 8 | 0; 0 | 110; 111 | 944; 968 |

The three violations are working tunnels that read `unconfirmed` at the end of the initial load. So on a busy machine, 4 cores miss both targets. On an idle one, a run of `96cb9b64` had no violation, and took 462 ms.

## What remains

A fit over all slices of one run gives each 186 µs of fixed cost, with its reads and cold caches, 17 µs for a frame sent and 11 µs for a datagram. The fixed part is three fifths of the event loops' CPU time.

**A signaled cut on 4 cores.** Keepalives take 1.2 cores and the driver 0.2, which leaves 2.6. The repairs of such a conduit take [0.6 to 1.0 CPU s](repair-cost.md), so the limit is 230 to 390 ms. The best runs took 120 to 320 ms, when the other cores were idler. Two things make the others take 500 to 800:

- The records of the lost links flood after 125 ms, when such repairs are half done. They take 11,000 frames and about 0.8 CPU s, and the repairs ran at a fifth of their rate for 250 ms.
  Holding them longer would break the 200 ms for routes on a larger machine, unless the lag tells the two apart. After 125 ms its average does not yet. That is the best next step.
- Planning pauses under overload, so a cut that follows the load or the moves finds stale plans. With 0 rerouted repairs a cut took 319 ms, and with 1,325 it took 803.

**The burst.** All head-ends start their setups within 20 ms, before any has measured a lag. The busiest routers then wait 200 to 500 ms for a core, and a path over two of them has used its slack.
