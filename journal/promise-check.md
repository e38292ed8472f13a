# The independent promise check

The product's checkers and the routers could share a misreading of a promise. So a second client, `tests/lab/promise_client.py`, was
written from the documents and the API alone. [docs/guarantees.md](../docs/guarantees.md) lists the promises.
[The check of 0.3.0](#the-check-of-030) has the latest results.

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

### 4. 150 routers on a core collapse (since addressed in [overload.md](overload.md))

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

## The second check

It followed the overload control, leases extended from buffered frames, and planned preemption. The rules are the same, except that a drain
now counts as a change for P4. The external audit followed every run but the first one with machine faults, and never found anything.

### One machine

`b64205c`, the fault workload above with `--seed 1081`: 124 cuts, 44 pauses, 106 kills (61 return with an empty disk, 18 with an old
one), and then a kill of all 600 routers. **No violation in either checker, no unexpected adjacency loss and no needless refusal.** The client
made 46,980 calls, 12,564 of them acknowledged writes. Its slowest response took 5.5 s, and it saw no tunnel up later than 881 ms after a
fault. The routers made 569,421 overload pauses, and the driver issued events up to 6.1 s late.

The other runs use `pomona-60` with the client, while builds ran on the machine. In a **saturated** run, all routers share one core with some busy
loops, each in a session of its own, from time 0.

| Workload | Content |
| --- | --- |
| Pauses | 40 silent or one-way cuts, each with a pause of 500 to 1,000 ms of a link end or its neighbor, mostly as the cut's lease expires |
| Faults | `--phases faults --faults 60 --churn 10 --seed 5` |
| Shortage | `--fill 170 --phases cut,site-cut,burst-cut,silent-cut,burst-kill,hot-spot,one-way-cut,drain,burst --churn 15 --seed 3` |

| Workload | Busy loops | Code | Result |
| --- | --- | --- | --- |
| Pauses | Not saturated; 20 | `b64205c` | 278 and 135 violations in `lab run`, none in the client: finding 6 |
| Faults | 0; 20 | `b64205c` | 1 and 2 violations in `lab run`, none in the client: finding 6 |
| Pauses | Not saturated; 20 | `6c3cffe` | Clean. A tunnel was seen up at most 812 and 1,220 ms after a fault |
| Shortage | 20 | `6c3cffe` | 4 needless refusals: finding 7. The client mistook a drain for a breach of P4 |
| Faults | 80 | `6c3cffe` | 4 needless refusals; P4 late in 3 of 6 quiet periods; one answer after 6.7 s; 11 unexpected adjacency losses: findings 7 and 8 |
| Shortage; faults | 20 | A first fix of finding 7 | Clean |
| Faults | 80 | The same | P4 late in 3 of 6 quiet periods, and nothing else |
| Shortage | 20 | `246dc2b` | Clean |
| Faults | 80 | `246dc2b` | P4 late in 4 of 6 quiet periods, and nothing else |

No run overbooked a link or lost a write, and the client never saw a tunnel up later than 1,276 ms after a fault.

### Five machines

`093ec9c`, `pomona-600` with 40,000 tunnels on five virtual machines of 8 vCPUs, with the driver and the client (32 writers) on two more. A power
loss drops unsynced writes and closes no connection. The client could reach both sides of a partition.

```sh
promise_hosts.py DIR inject W ORIGIN --host HOST > HOST.faults   # on each host; once more without --host for the cuts
promise_hosts.py DIR record W ORIGIN calls.gz --writers 32
promise_hosts.py DIR check calls.gz *.faults
```

| Faults | Acknowledged writes | Result |
| --- | --- | --- |
| 155 cuts, 51 pauses and 175 kills (90 empty disks, 25 old ones), with a head-end and its replica together | 25,317 | No violation in the client. All 2,618 logged adjacency ends were within 2 s of a fault on their link |
| Power loss of one machine; a partition for 16 s; power loss of all five; one replaced by an empty one; then, by mistake, all stopped for up to 103 s | 14,634, and 15,514 of `lab run` | None of the client's writes lost, and no violation in the client. One in `lab run`: finding 10 |
| The same on other machines, without the mistake | 16,435, and 19,982 of `lab run` | **No violation in either checker**, no unexpected adjacency loss, no needless refusal |

The first workload is `--faults 300 --seed 2082`, less its churn, its restart of all routers, the cuts next to a process fault (a router on another host
forgets a cut when it restarts), and disk losses that would be the third of one router's copies. `lab run` cannot judge it, since it injects no
remote process fault. The other two have 100 requests a second from `lab run --may-fail`. The slowest response took 5.6 s, and no
tunnel was seen up later than 790 ms after a fault.

### Seeds, fuzzers and mutations

| Check | Commit | Result |
| --- | --- | --- |
| `sim explore`, seeds 61,000,000 to 61,099,999 | `093ec9c` | None failed |
| The two frame fuzzers, 8 processes for 6 minutes each | `5a11b47` | 41,411 and 54,141 runs, no failure |
| The other eight fuzzers, 10 minutes each | `5a11b47` | 30,587 (`api_request`) to 12 million runs, no failure |
| `make test-mutations` | `b64205c`, `5a11b47` | 8 of 8 detected |

From `5a11b47` to `093ec9c`, the code that the fuzzers run changed only in two function names and a comment.

### 6. A disk stall lengthened the lab's pauses (fixed)

The machine's disk stalled twice for seconds. A resumption queued behind the lab's own file writes, so pauses of 0.8 s lasted up to 5 s, and the
history checker demanded events from a head-end that was still stopped. The routers' logs show a late resumption in both intervals with violations.
Pauses now have a worker of their own. A start needs the disk, and was up to 9 s late in the runs with faults; that still counts against the
routers, and the report's new `max_process_action_ms` shows it.

### 7. Overload caused wrong refusals (fixed for an overloaded head-end)

A request was refused after two pacing intervals, by which time every earlier change should have arrived. But a record waits for a pause at each hop.
The wait now counts from the end of the head-end's last long pause, so lasting overload gives 503. The same workloads then had no needless refusal.
The first fix counted pauses from 100 ms, and failed 19 of 4,000 seeds with a needless 503: the router measures a pause from its last slice, which can
be a keepalive interval old. A head-end cannot see the pauses of other routers, so the case in which only those are overloaded remains.

### 8. P4 is late on a heavily saturated core (open, documented)

With 80 busy loops, topology digests still differed 10 s after a round of faults. The last adjacency came up 2.4 to 8.9 s after the last fault, since
a pause follows each dial, and each hop may then hold a record for 2 s. The databases were exact at the end of every run. Exempting topology records
from pauses is what let 600 routers collapse on 4 cores, so it was not tried again; a small allowance for them might serve both cases. The 11
adjacency losses of one run were expired leases, 10 of them 2 s after the start of all routers on that core. The other two runs had none.

### 9. The link fuzzer did not start (fixed)

Its script no longer caused a scarcity report, so its own coverage check aborted it. The race in the script now leaves under a third of the
advertised bandwidth.

### 10. `lab up` on a loaded network stops its routers (documented)

Under churn the databases never all agree, so a `lab up` that restarts a host times out, and then stops what it started. The manual now says
`--timeout 0` for that case. The one violation of that run was a call in flight to a router that this stopped: the router's log has the same time.

## The third check

It followed admission by the run queue's length, the wait for a database that is being loaded, and changes to the plans. A first round looked for
faults, and everything was repeated on `769b5f5`. The rules are the same. They cover what the design and the guarantees promise a client:
P1 to P4, a reason for each refusal and each tunnel that is down, no uncommitted entry in a response, `If-Match`, and an answer in time. "Overload
drops no adjacency" is judged from the routers' logs. Preemption's order and the bounds on moves are left to `lab run` and the simulator.

Virtual machines had 8 vCPUs, and those of the driver and the client 4. Their speed varied from minute to minute. The external audit followed each run.

### Mixed faults

```sh
pomona workload generate workloads/pomona-600 --keep-tunnels --phases faults --faults 200 --seed SEED --output faults
promise_client.py /tmp/lab faults --report report.json
```

On five machines the workload has more faults, and is [filtered as before](#five-machines). The client's 32 writers are its churn.

| Commit | Machines | Faults | The client's acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| `7093d2c` | One, 32 cores | 200, seed 3101 | 11,094 | **No violation in either checker**, no unexpected adjacency loss |
| `7093d2c` | Five | 190 cuts, 51 pauses, 193 kills, then a kill of each router | 25,886 | No violation. The last starts took so long that the final digests were not judged |
| `1e031a7` | One, 32 cores | 200, seed 3205 | 8,160 | None in the client. 36 in `lab run`, from a restart of all that took 18 s: finding 13. 7 adjacency losses, after flaps that the lab seems to have applied 3 s late |
| `769b5f5` | Five | 144 cuts, 56 pauses, 129 kills (64 empty disks, 27 old ones), with a head-end and its replica together; then all 600 routers killed within 0.15 s | 28,244 | **No violation**, once one start was dated correctly (finding 14). All 2,345 logged adjacency ends were within 2 s of a fault on their link. Slowest response 4.0 s; no tunnel seen up later than 755 ms after a fault |
| `7093d2c` | One, 8 vCPUs for routers and checkers | 200, seed 3101 | 2,707 | Two answers after 6.7 s, and P4 late after the restart of all |
| `769b5f5` | The same | 200, seed 3205 | 3,653 | None in the client. 1,686 in `lab run`, and 20 adjacency losses. The lab took up to 6.8 s for a cut and 6.1 s for a start; the one cut that was traced reached the routers 2.9 s late |

`24ee471` differs from `769b5f5` only in networks of over 1,466 routers. Its author ran seed 3205 again on the 32-core machine: no violation in either checker,
no unexpected adjacency loss, and 20,416 acknowledged writes. The external audit did not follow that run.

For the plans, the shortage workload of the second check (seed 3206) ran on `769b5f5` with the
client, and `sim run` ran `pomona-600-tight` and `pomona-600-overloaded`. None had a violation.

### Machine faults

Five machines, with 100 requests a second from `lab run --attach --may-fail` and `promise_hosts.py DIR record W ORIGIN calls.gz --writers 32`. The
whole sequence is a power loss of one machine, a partition of another for 16 s, a power loss of all five, and the replacement of one by an empty one.

| Commit | Faults | Acknowledged writes: client, `lab run` | Result |
| --- | --- | --- | --- |
| `7093d2c` | The whole sequence | 16,757; 15,529 | No write lost, and no violation in `lab run`. Three calls were refused within 0.2 s after the return of `lab up`, which stood in for the routers' start times |
| `769b5f5` | Another order, which ran past the workload's end | Not counted | Void: the last power loss hit the final reads. `lab run` showed finding 15 |
| `769b5f5` | The whole sequence | 16,637; 15,253 | **No violation in either checker.** Slowest response 5.2 s; no tunnel seen up later than 697 ms after a fault |
| `769b5f5` | The partition alone | 5,049; not counted | None in the client. 13,820 in `lab run`: finding 15 |

### The whole lab on 4 cores

```sh
pomona workload generate workloads/pomona-600 --keep-tunnels --phases burst --output burst
taskset -c 0-3 pomona --lab /tmp/lab lab run burst --keep --report report.json
```

These are all runs of `769b5f5`. None had a violation, a needless refusal, or an adjacency end in any log. The idle cost, measured after the
run, shows the machine's speed.

| Machine | Idle cost, cores | Initial load, s | Burst, s | Its requests with 503, of 5,000 |
| --- | --- | --- | --- | --- |
| 1 | 1.61; 1.35 | 48; 43 | 4.9; 5.0 | 16; 121 |
| 2 | 1.50; 1.45 | 38; 37 | 4.8; 4.9 | 6; 2 |
| 3 | 1.52; 1.55 | 40; 37 | 5.0; 5.0 | 36; 42 |

Three runs of the same code on the 32-core machine, made for [the manual](../docs/performance.md#overload), also had no loss and no violation. In two of them, initial answers
reached the driver after up to 8.2 s, and met P2's deadline only because the driver's own delay is subtracted.

Seven runs of `7093d2c` (one on the 32-core machine) and six of `1e031a7` were as clean, at idle costs of 1.13 to 1.82 cores and with up to 2,116 requests
answered with 503. One of 11 runs of experimental builds lost an adjacency in the cold start, which the report does not count. No machine was as slow as those on which
keepalives alone take nearly 4 cores.

### Faults under overload

The routers are confined to 4 cores from time 0, and the checkers are not. The workload is the first 24 s of `--phases burst-cut,burst-kill --churn 100`, with
two silent cuts of busy conduits and a pause added to each burst, so 5,000 requests meet four faults within 1.5 s. These are all runs of `769b5f5`:

| Machine | Adjacency losses | Violations in `lab run` | In the client; latest that it saw a tunnel up, ms |
| --- | --- | --- | --- |
| 1 | 0; 2 | None; none | None; 1,378 |
| 2, with 26 s of stolen time in each run | 0; 0 | One of P3; none | None; 1,304 |
| 3 | 8; 0 | P4, and 50 more findings of an audit that came before the network was at rest; one of P3 and one of P4 | None; 1,339 |

Between 25% and all of a burst got 503. So P3 and P4 can be late there. In these runs and the 22 of finding 12, the client saw no overbooked link and no lost write.
Of about 80 runs of all builds, the external audit failed in three, all before finding 12 was fixed. Two were traced: the lab had failed to start the killed router, or to repair its link.
Kills took up to 40 s in the worst runs, and the lab's cuts queued behind them. One run on the 32-core machine, during a disk stall and before finding 12 was fixed, was still losing
adjacencies after four minutes, and was stopped.

### Seeds and fuzzers

| Check on `769b5f5` | Result |
| --- | --- |
| `pomona sim explore --first-seed 12000000 --seed-count 100000`, in two halves | None failed |
| `scripts/fuzz build-asan 10 -max_total_time=480`, all ten fuzzers | 3,482 (`link_frame`) to 7.8 million runs, no failure |
| The two frame fuzzers again, 4 processes for 8 minutes each | 23,127 and 37,030 runs, no failure |

The simulator models urgent slices, but not the sleep between them or the wait for a core. So only real processes showed findings 11 and 12.

### 11. Failure notices waited for a sleep at each hop (fixed)

With faults under overload, the same tunnels broke P3 on several machines. Paths have up to 23 hops, and each sleeping router held the notice for about 45 ms.
A notice now [ends the sleep](overload.md). Prototypes were compared with one fault in each burst:

| A sleep ends | Runs | Last down report after the first expired lease, s: a pause; a silent cut | Requests with 503, of 10,000 |
| --- | --- | --- | --- |
| After up to 150 ms | 4 | 0.83 to 1.01; 0.98 to 1.18 | 530 to 760 |
| After up to 60 ms | 1 | 0.59; 1.02 | 2,100 |
| On any frame | 1 | 0.18; 0.84 | 2,000 |
| On any frame, after at least 10 or 25 ms | 1 each | 0.57 and 0.61; 0.91 and 0.81 | 5,200 |
| **On a failure notice** | 3 | 0.17 to 0.31; 0.39 to 0.53 | 570 to 2,000 |

A fourth run of the last row and a fifth of the first, both on the machine with the most stolen time, lost 30 and 4 adjacencies and are left out. With four faults in each
burst, of the runs that lost fewer than 10 adjacencies, 5 of 5 broke P3 before and 0 of 5 after. Spacing such wake-ups by 40 ms made no visible difference.

### 12. Detours ran in urgent slices (fixed)

About half of those runs still lost dozens of adjacencies, several of them at one router beside a fault. Such a router searched detours for up to 16 ms in a slice that no admission had
paced, and presumably then waited longer than the hold time for a core. An urgent slice now returns a blocked setup to its head-end. `1e031a7` ran with and without `--no-detours` on
each of 11 machines, in both orders:

| | Adjacency losses on each machine |
| --- | --- |
| With detours | 0, 12, 135, 123, 207, 131, 111, 99, 0, 134, 98 |
| Without | 0, 0, 5, 7, 0, 57, 0, 0, 0, 0, 5 |

A smaller budget in place of none was not tried, and the cost to restoration on a machine that is only briefly overloaded was not measured.

### 13. The lab restarted routers one at a time (reduced)

Each spawn waits until the child has had a core. Once 320 routers were back and had saturated the machine, 16 more started each second, and the history checker blamed routers
that did not run yet. Spawns now run on 8 threads. On 8 vCPUs the restart of all took 6.1 s in place of 10.5 s, one run each, which is still above the checker's
allowance of 5 s. It dates a start or a cut from its issue, so a saturated machine can still give false violations.

### 14. The client dated a start too early (fixed)

`promise_hosts.py inject` read a router's log right after spawning it, found no start there, and used the time of the spawn. Two calls in between counted as
unanswered. With the logged time, 58 ms later, the same record has no violation. It now waits before it reads the logs.

### 15. `lab run --may-fail` misjudges a healed partition (open, documented)

It counts a host that it cannot reach as killed, and afterwards ignores the events of processes that have not restarted. So it reports the tunnels that
return there as unreserved. A later power loss of that host hides this, as it did in every run of the whole sequence, and presumably in the second check. What is known about a healed
partition of machines therefore comes from the separate client and the external audit.

## Acknowledged writes in stored format 2

An independent check, by a model that did not write the format. The documents promise that:

- an acknowledged add, change, deletion or drain survives any two lost disks of its four, a lost site, and a restart of all routers;
- a damaged or foreign copy overwrites no intact one, and no revision is reused;
- replacing a replica, regenerating, reusing a name and upgrading lose nothing without `--accept-data-loss`.

`tests/lab/test_acknowledged_writes.py` runs the generated files of 8 routers in 4 sites. A client at each router lists its tunnels and drains before every
write, and compares each with the last acknowledged value and the later writes of unknown outcome. A lost disk is empty, rolled back, truncated, without its
write-ahead log, another router's, or has a stale page. Mostly one replica first misses writes, so that one intact copy is left.

| Run | Acknowledged writes | Result |
| --- | --- | --- |
| Two lost disks; a replaced replica; a lost site; a reused name. 4 rounds of each, before the fix below | 7,572 | No violation |
| The same, 8 rounds, at a load average of 1,500 | 16,056 in three tests | No violation. The fourth failed a gate's 30 s, while the routers logged stalled disks |
| The same, 8 rounds, on `db7b9aa` | 25,828 | No violation |
| Upgrade from 0.1.0 with one or two lost disks, rollouts, then two disks of format 1 again. 20 runs of a script outside the repository | 27,963 | No violation in 19. One timed out before the upgrade, under that load |

Not tried: power loss, and a network whose hosts differ in their clocks.

### 16. `config generate` trusted that its last files were rolled out (fixed)

**This lost a write.** Leave a router out of the topology by mistake, generate, and put it back while it is stopped. It got a new generation, its start erased
its tunnels, and `check --redundant` passed. Repeated runs also gave up three copies one at a time, or a second replica, which no reload accepts. The command now
asks the routers what they run. A record of rollouts in `plan.json` would need another step from the operator, and could be wrong.

### 17. Exploration lost a third disk (check fixed)

In seed 8002203 a stale page had erased all headers of a directory, and another router was then offered it as a foreign one, outside the loss budget. The routers
refused to become ready, which is right. The mutations of the digest, the identity, the removed replica and the unread replica fail at seeds 52, 6, 22 and 33.

### 18. A replica uses twice the CPU time of 0.1.0 (open)

For 5,000 new tunnels it took 78 to 105 ms, against 38 to 51 ms (five runs each on a busy machine, `-O1` against the release build). Each tunnel now has a second
entry, its path hint, and they arrive in about 125 batches instead of 60. The digest's hashing is 1% of the profile. One map lookup for each entry instead of two
gained nothing measurable, and was dropped. A real gain needs fewer entries: the hint inside its tunnel's entry, or hints that are not replicated.
[A later profile](replication.md#group-commit-at-the-head-end) found that the number of commits matters, and not the hints.

## The fourth check

A model that had not written the code checked segment repair, evidence, the send window and stored format 2. It wrote a new client, which is not kept, and
ran `pomona-60` on five virtual machines of 2 vCPUs. The client had 32 writers and bursts of 540 requests, with priorities and constraints. It followed every
router's events, and listed each head-end's tunnels about twice a second. The external audit and `pomona check` followed each phase, with its last cuts in force.

| Promise | Rule |
| --- | --- |
| P1 | After each ledger event, the client's own sum equals the reported total and is within the topology's limit |
| P2 | Each read shows the last acknowledged write, or a later one of unknown outcome. A running head-end answers in time, and gives reasons |
| P3 | No event or list shows a tunnel up 2 s after a fault on its path. Each path is simple, meets its constraints and is reserved. No unused reservation lasts 6 s |
| P4 | Each partition has one topology digest 10 s after the last fault, and one database digest 10 s after the last write |

| Build | Faults | Result |
| --- | --- | --- |
| The first with segment repair | An upgrade from 0.1.0 | All 5,554 tunnels returned unchanged |
| The same | 26 rounds of cuts in the three modes: in bursts, two or three within 5 to 50 ms, flaps, and silent cascades 0.5 s apart. Cascades of five pauses | No broken promise. Longest time up on a failed link: 1.64 s. Finding 16 |
| The same | Three partitions 0.5 s apart, a one-way partition, pauses of two machines, a power loss of one and of all five, and a replacement by an empty one | No broken promise. Slowest answer: 5.0 s |
| `1fa5553` | Cuts, with up to 80 ms of added delay, 2% loss, a slow disk, and one machine limited to 20 or 5 Mbit/s | P1, durability and P3's deadline held. Answers took up to 19 s, and P4 failed: finding 17 |

The first three rows had over 80,000 acknowledged writes. The client's own errors were traced and discarded: calls on connections from before a power loss,
an audit that expected repaired links to be down, and tunnels up on a link just before its repair, by up to 60 ms of clock skew.

### 16. A late repair replaced a working one (addressed by `a414ae2`)

After two silent cuts, a second bypass reached a head-end 30 ms after the first had restored its tunnel. The head-end gave up the working path, and the tunnel was down for 170 ms.
Nine tunnels lost a working path in that round. The check did not repeat it after the fix.

### 17. Links that share a bottleneck keep failing (open at `1fa5553`)

One machine's 45 outside links shared its limit. All lost adjacencies that were attributed to machines were on those links.

| Limit | Other traffic | Result |
| --- | --- | --- |
| 20 Mbit/s | None | Five double cuts lost no other adjacency |
| 20 Mbit/s | The client's lists and event streams | 1,297 losses in 100 s, which went on after the last write |
| 5 Mbit/s | None | Two double cuts lost 242 adjacency ends in place of 58. Losses went on for over a minute, until the limit was lifted |

Meanwhile the network sent 85,000 keepalives a second, against 2,600 at rest, because late evidence on one link makes a router tick on all of them.
A prototype with early keepalives for each link sent 2,600, but still lost 18 adjacency ends a second. The remaining cause was not isolated. Each link
measures its window alone, and each new connection sends padded probes into the same queue.

### 18. 600 routers collapse on 4 quiet cores (open at `1fa5553`)

`taskset -c 0-3 pomona lab run workloads/pomona-600` ran on otherwise idle machines of 8 vCPUs. The three new runs were stopped 1.5 to 3.5 minutes after their last
event, since none was converging, so they have no report. Their down tunnels are estimated from 30 routers.

| Build | Start, s | Violations until the burst | Logged adjacency ends; the cuts explain 57 | Tunnels down at the end |
| --- | --- | --- | --- | --- |
| 0.1.0, one run | 14 | 0 | 57 | 0 |
| `1fa5553`, three runs | 33; 18; 39 | Over 230,000 in each | 546; 4,351; 1,505 | 7,000; 31,000; 22,000 |

A preloaded library then varied the scheduling, with one run of each variant and two labs on a machine. None was free of violations. The best slept 80 ms before each wait while it ran
late, ran 1.5 ms between pauses of 40 ms, and changed no nice value: it ended with every tunnel up, after 12 unexpected losses and 24,821 violations. In their first 90 s, the two runs with the storage thread at its
lower priority logged unresponsive replicas, and eight others none. With the routers' group at nice -15 the start took 73 and 85 s, against 24 and 34 s at nice 0.

## 200 faults on 0.2.1

`pomona-600` with 200 faults (seed 4101) beside `promise_client.py`, on one machine with 32 cores.

| Commit | Machine | The client | `lab run` |
| --- | --- | --- | --- |
| `310b2db` | 24 cores, saturated by builds and tests | No violation | 49,204 violations and 123 unexpected adjacency losses; it declared the run invalid, since it applied faults late |
| `f882f1d` | 207 s of steal time, and small jobs on 4 cores | No violation in 522,195 reads of up tunnels; none was up later than 1,489 ms after a fault | **1 violation of P3**, no unexpected adjacency loss |

The violation: the tail-end of `s011-1/t039531` was paused, and no down event had come 2 s later. In that second the head-end lost six of its nine adjacencies, and
its log has a step of 158 ms, against the 100 ms between the expiry of evidence and P3's deadline. That fits a late event of a busy head-end, as in
[overload_collapses_network](bugs/overload_collapses_network.md); the report does not have the event's time. The run was not repeated.

## The check of 0.3.0

A model that had not written the code added the promises of the new features to the client. Its writers now also use protection, diversity, prefixes and `switch`. A second process follows every router's tunnel and
adjacency events, and the forwarding events of 60 routers. `test_promise_feature_rules.py` injects 25 errors into a correct record, at least one for each rule.

| Promise | Rule |
| --- | --- |
| Standby paths | A protected tunnel that is up has a reason, or a complete standby path that shares no link, SRLG or transit router. P3 holds for that path too. A failure that spares it causes no down event |
| Diversity | Listed partners share no link or SRLG, and with `node` no transit router |
| Restart | No tunnel without a fault on its path reports a failure or has an outage, during `router restart --all` after the workload, or with one restart a second among the faults |
| Change records | Each acknowledged write of the client has one record, dated within its call. A rejected one has none. The records of every tunnel form a chain that ends with its saved value, whichever disks were lost |
| Forwarding table | At rest, every tunnel's labels follow its path, with its prefixes, and no other entry is left. A mirror of the events equals the table. No label passes to another tunnel within 60 s, even across a crash with an intact disk |
| No outage is missing or too short | The events and the lab's faults give each tunnel's *downtimes*: on a failed link whose loss a router noticed, reported down, or with a dead head-end. Outages or unknown periods cover each from its first millisecond |
| No working tunnel has one | Each outage lies within the documented lead of a downtime, and names only links that failed. Only a router that lost its disk has unknown time. `availability` equals the sum of the outages |

Not checked: the names of tokens, the records of drains, the forwarder's acknowledgments and real packets.

**What the outage rules tolerate.** The first versions flagged each of these:

- An outage ends at the start of a slice, and its event has the slice's end. The rule allows 0.2 s. A head-end that waits for a core within the slice exceeds that, and the tables count those cases as *long slices*.
- A router publishes no event before its catch-up, so a kill counts only until the next start.
- If the lab did not arm every fault in time, a fault is dated by the first lost adjacency, or by the lab's longest delay.
- A silent loss is dated at the last keepalive. So a tunnel that left the path up to 0.6 s earlier can have an outage. A figure counts them.
- The record of a tunnel that is deleted within 5 s before its head-end's crash ends at the last heartbeat.

### Runs before the release candidate

Other builds and labs shared the cores and the disk. `pomona-60` had 60 faults and 3 cores, and `pomona-600` 100 faults, 4,000 protected tunnels and 16 cores. Each workload ends with a kill of all routers.

| Network; restarts; lab directory | Build | `lab run` | The client |
| --- | --- | --- | --- |
| 60; after; disk | `96cb9b64` | No violation | One of P4, since the rule did not yet count a restart as a change |
| 60; during; disk | `96cb9b64` | 456 violations, from finding 19 and presumably from events that a restart just after a start hid from it | Findings 19 and 21 |
| 600; none; disk | `96cb9b64` | Invalid, with 10,728 violations. The lab applied faults up to 8 s late, and took 59 s to restart all routers | Finding 22, and 43 long slices of up to 0.7 s. No lost write and no overbooked link. The late faults make its other rules weak |
| 600; none; tmpfs | `96cb9b64` | Invalid: the commands of one flapping conduit queued for 2 s, and 7 adjacency ends were lost | 4 long slices of up to 0.27 s, in 199,578 downtimes |
| 60; during; tmpfs | `b0e99edf`, `-O1` | One of P4, after a restart that it did not know | 18 outages that end early, in 28,420 downtimes. 14 are long slices, as was the one that we traced of the others |
| 60, 90% full, with a drain; after; tmpfs | `9947ad91`, `-O1` | No violation | Finding 23 |

### The release candidate

`ac199180` ran `workload generate pomona-600 --keep-tunnels --protected 4000 --phases faults --faults 200 --seed 20400001`: 152 cuts, 29 pauses and 114 kills (67 return with an empty disk, 14 with an old one) in six rounds, and then a kill of all.
The client had 24 writers, and shared the routers' cores. These are all runs, in their order. The steal time is that of 16 of the cores.

| Cores; lab directory | Beside it | `lab run` | The client |
| --- | --- | --- | --- |
| 16; disk | Builds and tests at the lowest priority; load up to 341; 1 s stolen | **Invalid: 62,248 violations**, 55 lost adjacency ends, faults up to 21 s late | 5 late answers, up to 10.2 s. 41,838 failures without a fault, 64,334 `unconfirmed` outages, and 64 missed switchovers. 1,796 downtimes not covered, 126 of them even with a slice of 2 s |
| 16; tmpfs | The same; load up to 334; 1 s | **Invalid: 33,161**, 105 ends, 12 s late | 7 late answers, up to 7.1 s. 21,548 failures without a fault, 28,454 `unconfirmed` outages, and 10 missed switchovers. 1,036 not covered, 22 with 2 s |
| 16; tmpfs; **`96cb9b64`**, for comparison | The same; 213 s | **Invalid: 562,287**, 84 ends. 1,022 had been counted when the workload ended | Stopped after 500 s, without a verdict |
| 16; tmpfs | No build on these cores; 0.4 s | **Aborted** after 1,464: the cores stayed saturated for 50 s from the fifth round, and three routers did not answer for 10 s | No verdict |
| **26; disk** | Nothing; 0.3 s | **No violation**, and no adjacency lost without a fault. Faults at most 0.9 s late | **No violation** |

In the last run the client made 128,212 calls, with 32,155 acknowledged writes, 75,169 change records, 7,676 switchovers and 41,916 label paths. Its slowest answer took 4.0 s, and no tunnel was up on a failed link for over 1.6 s.
Outages covered 388,199 downtimes, counted for each failed link, and unknown periods the other 10,335. One of the 120,925 outages belonged to a path that its tunnel had just left.

**So 16 cores do not carry this workload with its two checkers**, which is the [open bug](bugs/overload_collapses_network.md). The simulator, where work takes no time, ran the first three rounds without a violation, although the real runs had their
first ones there. One run of the older build cannot show whether the candidate is better or worse. In the first two runs the client still found no lost write, overbooked link, wrong label, broken diversity or missing change record, and no tunnel up
after 2 s. With faults that late, that deadline is a weak check, and `lab run` did report late down events. Each of the two ended with `router restart --all` under writes, in 136 and 101 s: no tunnel had an outage, and none of the workload's went down or moved.

We traced 6 of the downtimes that stay uncovered with a slice of 2 s. Two are finding 24, one is finding 23, one is a long slice, and two were an error of the rule, which dated a down event at its slice's end.

### 19. A restart waited for the disk (fixed)

One stall of the disk made three restarts time out, and tunnels reported 322 failures. The old process synced its outage file three times after it had fallen silent. With each sync delayed by 0.8 s, a transit tunnel was down for 4 s.

### 20. The outage of a restart that timed out was too short (fixed)

The reproduction of finding 19 showed it. The head-end's own tunnel lost its reservation 3.7 s after the handover, and its outage started at 5.3 s. The recorder took an imported path for working until 1.9 s before the import.
Removing that bound changed nothing at first, since the import also reported the expired evidence without its time.

### 21. A switchover after expired evidence had the cause `link_failure`, without a link (fixed)

The recorder took every outage that began and ended in one transition for a repair.

### 22. An outage began before its tunnel existed (fixed)

The tunnel was created 0.5 s before its head-end's crash, and deleted just after the start. `outages` listed 2.98 s, and `availability` 1.14 s. The bound at the creation looked only at tunnels that still existed.

### 23. A second failure can hide the first (open)

[The bug's file](bugs/hidden_first_failure_shortens_outage.md) has it.

### 24. A later loss dated an outage whose failed link had no report (fixed after the candidate)

A repair finished 60 ms after its tail-end had died. That loss preceded the new path, so it did not match, and the outage started at a third failure, 100 to 140 ms late. If the link that the notice names has no matching loss, the outage
now starts at the evidence. A repair's notice may name no link, and then finding 23 remains. A scenario with wrong clocks tests that code, and the race itself was not repeated. Only `pomona-60` was run again with this fix: neither checker found a violation, and the outages of link failures were 3% longer in all.

### 25. A report lost part of an outage of a tunnel that was deleted just before a crash (fixed after the candidate)

The client's test on six routers failed once, and then 3 of 16 runs did the same on three saturated cores. The tunnel's service ended at the last heartbeat, although the file had a later outage of it. So `availability` had 1.2 s where `outages` had 2.7.
The service now lasts until that outage's end. In another of those runs a fault preceded the client's first snapshot, which the rule now allows. The next 16 runs had no violation.
