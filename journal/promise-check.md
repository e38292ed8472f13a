# The independent promise check

The product's checkers and the routers could share a misreading of a promise. So a second client, `tests/lab/promise_client.py`, was
written from the documents and the API alone. [docs/guarantees.md](../docs/guarantees.md) lists the promises.

## Method

The client starts `lab run` and works beside it, so both checkers judge the same faults. It never uses the event stream, on which the
product's history checker depends.

| Promise | Evidence |
| --- | --- |
| P1 | Each ledger that it reads: the sum of the reservations, the total and the peak, against the topology file |
| P2 | 24 writers put a version number into each write and reuse no name, so each response names the write that it shows. Versions never decrease in real time, which also catches a response that showed an uncommitted entry. Rejected writes never appear. Of two `If-Match` writes for one revision at most one wins. The workload's unwritten tunnels never change. A running router answers within 6 s. Errors carry reasons |
| P3 | No list shows a tunnel up on a link whose fault was issued more than 2 s earlier. Paths are simple. Sampled tunnels are reserved on every hop |
| P4 | One topology digest from 10 s after each round of faults, and one database digest 10 s after the last change |

It samples: it reads each head-end's list every few seconds, so a short breach of P3 is left to the history checker.

All runs used 600 processes on one 32-core machine that other jobs shared, so the times are upper bounds and no benchmark. An external
audit of the final state (ledgers, paths, leaks, databases, all routes) followed each completed run, and never found anything.

## Runs

The fault workload is `workload generate pomona-600 --keep-tunnels --phases faults --faults 200`: 40,000 tunnels under churn for 151 s,
with 132 cuts, 39 pauses, 104 kills (51 return with an empty disk, 15 with an old one), and then a kill of all 600 routers.

| Workload | Commit | Result |
| --- | --- | --- |
| Faults, starved driver | Just before a9c8498 | Invalid: 1,729 violations in `lab run` and 68 in the client; see finding 3 |
| Faults | 8381c6c | No violation in either checker. 34,798 calls, 9,788 of them acknowledged writes. Slowest response 4.1 s. No tunnel seen up later than 811 ms after a fault. 9 unexpected adjacency losses, all of one router during the restart of all |
| Faults, after the last fix | 1aa7a68 | No violation in either checker. 43,056 calls, 11,212 of them acknowledged writes. Slowest response 5.0 s. No tunnel seen up later than 853 ms after a fault. 2 unexpected adjacency losses. The slowest cut took 2.8 s to be confirmed |
| `pomona-600-tight` | baff192 | No violation. 40,000 initial tunnels up |
| `pomona-600-overloaded`, starved driver | baff192 | 67 answers after 7 to 8 s, at a load average of 240 |
| `pomona-600-overloaded` | 8381c6c | No violation, no adjacency loss. 2,080 initial requests refused with a reason; the slowest answer took 5.03 s. 37 requests of the burst got 503 `timeout`. 134 tunnels down at the end, each with a reason |
| `hot-spot,drain` | fb1e8eb | No violation. 40 of the 50 loaded directions became congested, by 3.33 Tbit/s. 95% was gone after 672 ms, and all of it after 1 s. 3,969 moves of 2.97 Tbit/s, 1.31 times the planner's bandwidth, with no tunnel down. 4,205 drain moves (the report does not count tunnels that go down during a drain), 8,381 return moves, at most 5 moves of one tunnel |
| `burst` on 4 cores | several | **Fails**; see finding 4 |

## Findings

### 1. Needless refusals (fixed)

A request was refused as `unreachable` at once when its head-end had just resumed or its tail-end had just restarted. The client's first run, on six
routers, showed it. The database is no evidence that a path cannot exist while it shows a link as down that may be up again. Such a request
now waits like one that lacks bandwidth. Waiting whenever any link is down would have been simpler, but a large network always has one.

### 2. Removing a link took down its other direction (fixed)

A router emptied only its own ledger before it removed a link. It now also asks the tunnels that arrive on the link to move, from its hop state.

### 3. A starved driver accuses the routers (documented)

Linux's autogroup scheduling gave each router, which has a session of its own, as much CPU time as the driver and all other jobs of its session
together. The driver issued events up to 7.5 s late, and a cut that queued behind a router's start took up to 12 s to apply. Both checkers date a
fault from its issue. In the P3 violations that were traced, the routers' logs show that the link still worked. The client's findings were
nearly all calls to routers that the lab had announced but not yet spawned.

The later runs gave the driver and the client a session of their own, with an autogroup nice value of -10. No workload or deadline changed. The
client now takes a router's start time from its log, in place of an allowance of 5 s after the announcement. The history checker still dates
faults from their issue.

### 4. 150 routers on a core collapse (open)

On 4 cores, leases expire within a second of the burst, and the network never recovers: about 1,000 link ends go down each second, and the
TLS libraries alone take 35% of the CPU time. A cold start collapses in the same way. The likely cause is the scheduler's fairness. When all 150 routers
of a core are runnable, one that computes for 4 ms waits 600 ms for its next turn, and a lease needs a turn of each end within 800 ms.

| Tried | Result |
| --- | --- |
| Starting the routers in waves of 48, each after a core had become idle | Leases expired from about 300 routers on |
| Starting and loading on 32 cores, then pinning to 4 before the burst | Collapse |
| The same, with planning paused for 20 times the delay of a late slice | Collapse |
| The same, with a scheduler time slice of 400 µs | Collapse |
| A cold start with the planning pause, and with dials spaced by 6 times the delay, with and without a time slice of 500 µs | Still flapping after 80 s |
| The unchanged code, pinned to 8 cores before the burst | Collapse. Other jobs used the same cores, so a quiet machine may do better |

None of these changes was kept. A fix probably has to bound a slice's signaling work to well under a millisecond, renew leases ahead of queued
signaling, and pace new setups when slices start late.

### 5. Bounded searches (open, documented)

Loose explicit hops and moving both tunnels of a diverse pair are NP-hard. Past their bounds, a request is refused although a path may exist.
