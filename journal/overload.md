# Keeping adjacencies on an overloaded machine

## The problem

On 4 cores, 600 routers lost their leases in the cold start and in the burst, and then flapped for good. So did 6,000
routers at 19 a core. Keepalives alone take 1.7 to 2.2 of the 4 cores.

The kernel shares a core evenly among runnable processes. With 150 of them, 3 ms of CPU time cost a router about 450 ms
in the run queue, either in the middle of its slice or at its next wake-up. A lost lease is a topology change for 600
routers and a new handshake, so each loss causes more.

## Method

`pomona-600` with its burst, routers confined to 4 cores of a 32-core virtual machine on which builds were running. Each
row is one run, and rows add up from top to bottom. The counts are expired leases.

```sh
pomona workload generate workloads/pomona-600 --keep-tunnels --phases burst --output burst
taskset -c 0-3 pomona --lab /tmp/lab lab up burst
pomona --lab /tmp/lab lab run burst --attach
```

| Change | Result |
| --- | --- |
| None | Cold start: 15,000 in 20 s, and no recovery |
| Pause searches, plans, dialing and the API, in proportion to their CPU time | Cold start: 19,700 in 36 s. Topology records took the CPU |
| Received records wait in a backlog, and earn no credit there | Cold start: 131, converged after 30 s |
| Deferred signaling rides in keepalives; disk writes wait | First 6 s of the initial load: 1,128 |
| Echoes that were read count before a lease expires; a late peer is answered at once | The same 6 s: 27 |
| Separate accounts for the API and for routing; reachability and the flooding tree wait | Burst alone: 0. Cold start 74 s. Initial load: 216, unfinished after 115 s |
| The pause grows with the cube of the delay; storage results bypass the API's queue | Burst on 40,000 tunnels: 1, and P4 broken by slow flooding |
| The backlog drains a window at a time; plans wait 12 times as long as the pause | Whole run: 3, all in the initial load |
| Bandwidth records wait as plans do, for 2 s at most | **Whole run: 0**, and no violation |

Repeats with other jobs on the machine still lost 10 to 14 adjacencies, so the routers logged their last slices at each loss. Three causes showed,
each a single wait of 600 to 700 ms:

| Cause | Change |
| --- | --- |
| A planning step of up to 7 ms, caught by the start of the burst | No planning until 500 ms after the last pause |
| A router that had used almost no CPU time. Presumably its storage thread held the process's scheduler weight | That thread runs at nice 10 |
| 3.7 ms of the API's work, probably 32 KiB of JSON | Responses are encoded 8 KiB at a time |

`docs/performance.md` has the current figures.

## The design

The signal is the thread's own time in the run queue, from `/proc/thread-self/schedstat`. Up to 22 ms nothing changes
([more in a large network](scale.md#growth)). Above
that, each piece of deferrable work is followed by a pause of its CPU time multiplied by ((delay - 22 ms) / 4 ms)³. A
fixed ratio would fit one density only; a steep curve settles wherever the routers together just fill the machine. The two
signaled cuts of `pomona-600` at 19 routers a core caused no pause.

Never deferred: reading links, keepalives, failure notices, and what a received signaling message does to the ledger. So P1
and P3 do not depend on the pauses.

## What failed

- **Sensing before each piece of work**, and backing off at random if the wake-up was late, as CSMA does: 17,000 expired
  leases in 20 s. Waits vary so much that some router always finds a short one.
- **A free allowance of 0.3% of a core** for each account. For 600 routers and two accounts, that is 3.6 cores.
- **Charging CPU time from `schedstat`.** The kernel updates that figure only at a tick or a switch, so a slice was charged to
  whatever ran after the next sleep. The thread's CPU clock is exact.
- **One session for all routers**, instead of a scheduler group for each, saved 2% of the idle CPU time, which is within the noise.
- **Deferring every bandwidth record.** Fault exploration found a request that was refused although room had been freed, so a record
  that frees bandwidth now leaves on time.
- Earlier attempts that each held back one kind of work (plans, searches, dialing, the start of processes) changed nothing.
  Whatever is left fills the queue.
- My own instrumentation disturbed the runs up to the fourth row, and those of the first and fourth items here: 600 processes appended to
  one file, and queued for its lock. Sensing was not tried again without it.

A thread that only renews leases was not built. P3 relies on a lease ending when its router stops forwarding failure
notices, and a second thread would add a wake-up to every hop of a restoration.

## What remains

- Signaling then moves at about one hop for each keepalive, so some requests of the burst reach their timeout of 5 s and get 503.
- If the driver shares the 4 cores, it gets one router's share, falls seconds behind, and reports late answers (492 in one run).
- On `093ec9c`, three whole runs lost 6 to 47 adjacencies in the initial load, and one in one of the bursts. Waits seem to peak when all routers get
  requests at once, because each router's first piece of work precedes its first pause.
- On an oversubscribed host (635 s of waiting in 414 s), three runs of the burst each lost over 7,000 adjacencies and broke promises. One had the default settings.
- The control needs spare CPU time beyond the keepalives. On slower virtual machines with the driver on the same 4 cores, an
  earlier version lost 5,200 to 9,100 leases, and did not finish the initial load in 150 s.

## Smaller slices, not yet adopted

On the idle machine, the routers of `093ec9c` loaded their tunnels on 32 cores and were confined to 4 for the burst. The variants took turns.
None of the ten runs lost an adjacency or broke a promise, so the waits are the finer measure. They favor smaller slices, but the runs are few, and
the cost to restoration was not measured.

| Variant | Waits over 350 ms, in each run | Requests with 503 |
| --- | --- | --- |
| Default | 0, 1, 21 | 13, 14, 342 |
| 768 expansions and 16 commands in a slice, in place of 4,096 and 256 | 0, 5, 2 | 13, 181, 227 |
| ... and a tolerated delay of 15 ms | 0, 2 | 1, 372 |
| ... and, instead, every bandwidth record deferred | 0, 0 | 0, 1 |
