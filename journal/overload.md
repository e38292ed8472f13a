# Keeping adjacencies on an overloaded machine

## The problem

On 4 cores, 600 routers lost their leases in the cold start and in the burst, and then flapped for good. So did 6,000
routers at 19 a core. Keepalives alone take 1.7 to 2.2 of the 4 cores.

The kernel shares a core evenly among runnable processes. With 150 of them, 3 ms of CPU time cost a router about 450 ms
in the run queue, either in the middle of its slice or at its next wake-up. A lost lease is a topology change for 600
routers and a new handshake, so each loss causes more.

`docs/architecture.md` describes the design, and `docs/performance.md` has the current figures. [few-cores.md](few-cores.md) continues this entry.

## The design: look at the queue before the work

The [first design](#first-design-pause-after-the-work) followed work with a pause. So when all routers got requests at once, each did its
first piece of work before its first pause, and the waits reached the hold time. Its pauses were also open-loop, and ignored idle cores.

`/proc/loadavg` gives the number of runnable threads at this moment. A router that is overloaded starts deferrable work only while that number
is small, as a station in CSMA senses the carrier. The limit grows with the time that the work has waited, which orders the routers roughly by age
without any shared state. Its own wait in the run queue still decides whether a router takes part, so a router alone on its machine never reads that file.

All runs below have 600 routers **and the driver** on 4 cores, the case that the first design failed. They ran on virtual machines with 4 cores,
and on 4 cores of a larger one. A fixed loop was 2.4 times as slow on the slowest of them as on the fastest, and each figure is one run.

| Change | Result |
| --- | --- |
| Admit up to 3 waiting threads a core, and one more for each 50 ms of age | Waits of at most 184 ms after the cold start on five of seven machines, and no adjacency lost there. 6 late answers in the one run that finished in 100 s |
| A router that is refused sleeps, and ignores its sockets | From about 21,000 to about 15,000 turns of the loop a second. No violation in the five runs that finished |
| Stay overloaded for 2 s after the last long wait | Before, only 20 to 70% of the routers counted as overloaded, and the others planned: 350,000 to 920,000 searches in four of those five runs. Now over 90% do, and the whole of `pomona-600` takes about 210,000 |
| 8 threads a core, 25 ms of age, and 3 ms for each admission | Changed together with the previous row, and not measured by itself |
| The API gets 0.5 ms at each wake-up, and request timeouts are urgent. Bandwidth records start no frame in an urgent slice | The whole of `pomona-600`: from 0, 78 and 1,927 late answers to none in five runs. The driver [changed](driver.md) at the same time |
| The limit falls once the own wait exceeds 70 ms | For the long slices of 6,000 routers; not measured by itself |
| The limit rises to 20 while the own wait is short | With 8, heavy cuts on 32 cores caused up to 1,720 pauses. On 4 cores, 136 and 182 requests of the burst got 503, against 105 with 8 |

When to sleep was compared on a workload of 4,000 tunnels and the burst. Each machine ran each variant once; the two on oversubscribed
hosts finished none within 70 s. The figures are the other five, in the same order.

| A router sleeps | Cold start, s | Burst, s | A request's median time over its round trip, ms |
| --- | --- | --- | --- |
| Never | 39, 24, 32, 36, 15 | no report, 2.9, 6.2, no report, 2.0 | no report, 13, 26, no report, 6 |
| **When its work is refused** | 17, 21, 21, 25, 10 | 2.4, 3.2, 3.6, 4.3, 1.8 | 9, 88, 132, 22, 6 |
| Also without work, while the queue is long | 18, 17, 20, 16, 18 | 3.3, 3.1, 3.6, 2.9, 2.9 | 257, 281, 354, 152, 65 |

At first a sleeping router read failure notices late too, about 45 ms at each hop. The cuts of `pomona-600` kept P3 in those runs, but two independent checks
broke it: with a path of 28 hops, and with a silent cut during the burst. A write with a notice now carries TCP's urgent mark, and the sleep waits for `SIGURG`. The mark is
only a hint: if something on the path clears it, the notice is read when the sleep ends.

The queue's length at first excluded one thread for each core of the machine. Routers on one core of a large idle machine then never paused.

Considered, and not built:

- **A semaphore shared by the routers of a machine**, like the job server of `make`. It would need no retries, but a paused router would keep
  its token, and routers would depend on state that they share.
- **A thread under `SCHED_IDLE` that grants admission** when it gets a core. It works only if all routers share one scheduler group, and depends on
  how the scheduler places a thread that wakes.

### What remains

- Signaling moves at one or two hops for each keepalive, so up to 6% of the burst's requests reach their timeout of 5 s and get 503. On the slower
  machines up to 48% did.
- Plans wait until 2.5 s after the last long wait, so a cut that closely follows a heavy load can find none. One did on a busy host, and took 10.6 times the floor.
- The [third promise check](promise-check.md#faults-under-overload) has the results of faults under overload, and removed detours from urgent slices.
- The control needs CPU time beyond the keepalives. On the two oversubscribed hosts, the initial load had not finished after 200 s, and about 20 to 35 leases had expired.

## First design: pause after the work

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

The signal was the thread's own time in the run queue, from `/proc/thread-self/schedstat`. Up to 22 ms nothing changes
([more in a large network](scale.md#growth)). Above
that, each piece of deferrable work is followed by a pause of its CPU time multiplied by ((delay - 22 ms) / 4 ms)³. A
fixed ratio would fit one density only; a steep curve settles wherever the routers together just fill the machine. The two
signaled cuts of `pomona-600` at 19 routers a core caused no pause.

Never deferred: reading links, keepalives, failure notices, and what a received signaling message does to the ledger. So P1
and P3 do not depend on the pauses.

### What failed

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

### Where it ended

- Signaling then moves at about one hop for each keepalive, so some requests of the burst reach their timeout of 5 s and get 503.
- If the driver shares the 4 cores, it gets one router's share, falls seconds behind, and reports late answers (492 in one run).
- On `093ec9c`, three whole runs lost 6 to 47 adjacencies in the initial load, and one in one of the bursts. Waits seem to peak when all routers get
  requests at once, because each router's first piece of work precedes its first pause.
- On an oversubscribed host (635 s of waiting in 414 s), three runs of the burst each lost over 7,000 adjacencies and broke promises. One had the default settings.
- The control needs spare CPU time beyond the keepalives. On slower virtual machines with the driver on the same 4 cores, an
  earlier version lost 5,200 to 9,100 leases, and did not finish the initial load in 150 s.

### Smaller slices, not adopted

On the idle machine, the routers of `093ec9c` loaded their tunnels on 32 cores and were confined to 4 for the burst. The variants took turns.
None of the ten runs lost an adjacency or broke a promise, so the waits are the finer measure. They favor smaller slices, but the runs are few, and
the cost to restoration was not measured.

| Variant | Waits over 350 ms, in each run | Requests with 503 |
| --- | --- | --- |
| Default | 0, 1, 21 | 13, 14, 342 |
| 768 expansions and 16 commands in a slice, in place of 4,096 and 256 | 0, 5, 2 | 13, 181, 227 |
| ... and a tolerated delay of 15 ms | 0, 2 | 1, 372 |
| ... and, instead, every bandwidth record deferred | 0, 0 | 0, 1 |

## One work budget

The control above read the whole machine's run queue, so load on other cores made a request take 3 s. Its TCP urgent data broke links behind a proxy,
and its urgent slices were a second mode in seven modules of the core. `fc0a392` is the last commit that has it.

These figures are the prototype's: 600 test processes with unlimited work, on 3 cores for 8 s.

| Option | Expired leases | Tunnels unconfirmed, of 40,000 |
| --- | --- | --- |
| One thread; the same with a kernel time slice of 250 µs | 3,230; 3,385 | 35,463; 34,212 |
| **One thread that yields after each 250 µs, in one scheduler group (chosen)** | 0 | 0 |
| ... after 500 µs; after 1 ms; with a group for each router | 0; 1,359; 0 | 120; 24,726; 2,495 |
| Work in a second thread at nice 19: one group; a group for each router | 0; 3,960 | 0; 26,657 |
| A second thread, and the event loop at `SCHED_RR`, which needs a privilege | 0 | 0 |

### In the daemon

That alone did not carry over. A real slice also receives and sends up to 8 frames, and on 4 cores a router waits about 170 ms for each millisecond that
it has run. The runs below are `pomona-600` and its driver on 4 cores of a 32-core virtual machine with Linux 7.3, while compilers kept most other
cores busy. Each row is one or two runs, and the rows add up. A loss is one end's expired lease.

| Change | Result |
| --- | --- |
| The budget and the yield | 60,000 losses in 150 s, from the cold start on |
| Received records wait for the budget | The cold start converges after 2,800 losses. The initial load collapses |
| A kernel time slice of 300 µs. A yield seems to forfeit the remainder of one, by default 2.8 ms | First 10 s of the load: 39 losses, against 3,000 |
| A router that runs late extends its leases, as Lifeguard does for SWIM | 30 to 210 losses in the first minute, but only 8,000 tunnels after two. Of 800,000 searches, at most 25,000 were followed by a setup |
| Planning is suspended meanwhile; the routers' group has its own session, at nice -15 | No loss in the cold start, and the load finishes. Then 19,000 tunnels are unconfirmed, and their replacements keep them so |
| Replacements are suspended too | One run: 63 losses in the load, after which no tunnel was down, then 2,000 more from the burst on, with 24,000 tunnels down 4 minutes later. The other: 2,000 losses, and the load had not finished after 3 minutes |

What failed:

- **The short time slice without the yield**: 5,400 losses in 20 s. A time slice of 100 µs, and `SCHED_BATCH`, were no better than 300 µs.
- **Yielding before each sleep too**: 1,000 losses in 10 s.
- **A group with the default weight.** Compilers in other sessions took 40% of the 4 cores, and the cold start had over 3,000 losses.
- **Starting the routers one at a time** lost nothing, but took 100 s.

So the budget alone did not make this density safe, as it was under the overload control on a quiet host. Most losses are all the links of one router, which stalled for over 1.5 s.

## Batching by the router's own lag

On 4 cores, the idle keepalives of `pomona-600` take 1.9 cores. Under load the routers made about 12,000 wake-ups and 35,000 frames a second, and no function took
over 4% of the profile. Four things added to the load that caused them:

| Cause | Change |
| --- | --- |
| Overdue evidence caused a tick on all links every 20 ms | An early keepalive leaves on one link, and only with newer evidence |
| Handshakes and replica sessions timed out and were repeated. The storage thread, at nice 10, completed no write for 5 s | Their timeouts grow with the lag, and the thread has the normal priority |
| Each lost adjacency made every head-end reoptimize every tunnel | Reoptimization waits |
| Single slices took 8 to 18 ms of CPU time, and so up to 1.4 s. They appeared while routers planned | Planning runs only below a lag of 2 ms |

The lag is the lateness of slices, averaged over 2 s. Each row is one run of `pomona-600` and its driver on 4 cores, with the lab in `/dev/shm` from the second row on. Another lab and
builds ran on other cores, and runs of one build differed widely. Rows add up, unless they say otherwise.

| Change | Result |
| --- | --- |
| Early keepalives by link; inputs and frames wait for 8 or 16 times the lag over 10 or 5 ms | The cold start had not converged after 100 s, against 40 s before: handshakes timed out |
| Longer timeouts, the storage thread's priority, later link-up records, and no scan for drains without tunnels | Cold start 14 s. All tunnels came up, but single routers kept losing all their links, and the network did not settle in 140 s |
| 32 times the lag over 2 ms, which also suspends planning; reoptimization waits | It settles 50 s after the first request. 1,512 violations after three cuts, the listed one `unconfirmed` |
| Instead, a wait that grows with the square of the lag | Short waits add wake-ups: 20,000 to 28,000 a second, and the last convergence took up to 50 s. Dropped |
| With that wait: ages in every frame, and age limits lower by up to a third | 24 violations after three cuts, against 1,105 with unchanged limits, but 126 ends of adjacencies went down, against 52. The reduction is now at most 100 ms |
| **All of these, with the linear wait of at most 100 ms** | Cold start 16 s, initial load about 32 s. It recovers, and ends with 44,375 tunnels up and none down. 15 unexpected losses and 16,006 violations, 561 of them before the burst |
| Instead, reoptimization goes on | 256 expired leases, against 36 with the silent cut's. All tunnels were up again after 40 s |
| Instead, the routers' group at nice -5, leases extended by two hold times, and the lab on disk | 34,948 violations by the burst. Dropped |

`pomona-60` on 3 cores kept a lag under 1 ms, so none of this starts there.

### What remains

- `SrlgPlanner` decodes its inventories and encodes its plans in single steps, which probably are the long slices. One that meets the start of a cut can stall its router beyond its leases.
- At nice -15 the routers starve a driver on the same cores: it was up to 28 s late, so its check of deadlines says little there.
- Received signaling and frames are not charged to the budget.

## Waits in the run queue

`perf record -e sched:sched_switch -e sched:sched_wakeup` for 3 s of the initial load, with `56851e5` and its driver on 4 cores, gave 52,511 waits:

| | p50 | p90 | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- | --- |
| Time on a core, ms | 0.07 | 0.37 | 0.63 | 1.2 | 3.7 |
| Wait for a core, ms | 1.2 | 38 | 83 | 124 | 1,656 |

Of the 25 longest waits, 23 followed a run of 0.7 to 1.1 ms, and were 140 to 230 times as long. The run before the longest one precedes the trace.
The age limits leave 300 ms, so by that ratio one slice of 2 ms can make a router's tunnels `unconfirmed`.

In the profile of that load, the routers' kernel time is 37%, `pomonad` 26%, libc 14%, OpenSSL 11% and SQLite 5%. The driver has 3%.
A whole run made 2,400,000 path searches and 1,735 plans, against 300,000 and 145 in 0.1.0: planning resumes whenever the lag is under 2 ms.
It made 10.6 million reads against 4.9, for the same 5 million frames. No request was shed, since that takes two waits of over 100 ms in a row.

Each figure is one run, beside builds on other cores. The two runs of `56851e5` had 21 and 1,556 expired leases, so only large differences count.

| Variant | Cold start, s | Initial load until the network is at rest, s | Violations before the burst |
| --- | --- | --- | --- |
| `56851e5` | 16; 19 | 52; 40 | 6,070; 2,534 |
| `60a4b9d`, the base of the rows below | 18 | 73 | 34,376 |
| [The routers' group at nice -6](../experiments/session-weight.patch), to give the driver more time | 20; 161 | About 60; not recorded | 33,445; not recorded |
| [A late router sleeps although work remains](../experiments/sleep-with-work.patch), to shorten the run queue | 21 | 97 | 36,798 |

Neither was adopted. At nice -6 the driver was still up to 1.1 s late, and the run that finished had 338 unexpected adjacency losses.

Two runs of `60a4b9d` with `--no-plans` finished after 120 and 149 s with every tunnel up, while the run with plans had not after 260 s. They had 0 and 36
unexpected adjacency losses, and 4,619 and 44,120 violations. So planning probably prevents the recovery, but is not the only cause of the violations.

On 8 cores, one run of `60a4b9d` lost no adjacency and had 9 violations, all `unconfirmed`. Afterwards 1.99, 1.62 and 1.60 cores were busy in three samples of 5 s, with 45,000 idle tunnels.

## Removing one measure at a time

The batching began at a lag of 2 ms and outlasted the load by seconds, so it held each hop of an ordinary burst. `pomona-600` on 16 cores, one run each with two bursts, and a third with a conduit's cut 100 ms into it:

| The batching starts at | Bursts, ms | The third, ms | Its cut's p99, ms | CPU time of the run, s |
| --- | --- | --- | --- | --- |
| 2 ms | 900; 749 | 1,424 | 166 | 347 |
| 12 ms | 503; 420 | 635 | 95 | 320 |

Each row below is one run of the initial load, a cut and a burst on 4 cores, with datagram keepalives and incremental plans. Four labs ran at once, each on its own cores and in `/dev/shm`, beside builds.
No run lost an adjacency after its cold start. Nearly all violations are working tunnels that read `unconfirmed`.

| Variant | Violations | The cut's p99, ms | CPU time, s |
| --- | --- | --- | --- |
| All measures, and planning suspended | 0 | 781 | 275 |
| They end 1 s after the last late slice | 2 | 820 | 317 |
| ... and no state for a sustained overload | 0 | 676 | 328 |
| ... ... and moves are never suspended | 64 | | |
| ... ... and, instead, planning gets one slice in each batch | 19,467 | | |
| As the last row, but every threshold at 12 ms | 752 | 1,014 | 353 |
| ... and inputs never wait | 20,944 | 586 | 455 |
| ... and, instead, unchanged age limits and no suspension of moves | 1,630 | Over 2,000 | 347 |

- **Inputs must wait** on a saturated machine. I had expected batches at the sender to suffice, but each neighbor's batch is a wake-up of its own. The price is that a repair may meet a sleeping router until the notice has passed.
- **Planning must nearly stop.** One slice of 250 µs in each batch looked harmless, and was the worst variant.
- **One threshold does not fit both.** So the batching needs 12 ms in the first second, and 2 ms afterwards.
- The cancellation of moves in a sustained overload showed no gain here. It stays, because this short workload has one repair, and the [earlier runs](bugs/overload_collapses_network.md) needed it after several.
- With one slice of planning in 25 batches and both thresholds, two runs on 4 cores had 315 and 669 violations, and their cuts took 379 and 663 ms. One run on 8 cores had none, and its cut took 207 ms. The goal of no violation on 4 cores is not met.
- Not removed: the longer leases and timeouts.
- Not built: slower admission at the API. A burst enters within 20 ms, before any router has measured a lag.

Planning now pauses from a lag of 2 ms, for up to 6 s after each slice, and a lag above 12 ms ends the first second's allowance. The runs on 4 cores, against 315 and 669 violations before:

| Change | Violations | The cut's p99, ms |
| --- | --- | --- |
| The pause alone | 61; at least 37, without a report | 644 |
| **Both** | 0; 58 | 729; 696 |

## Evidence as the load

After datagram keepalives, the violations on 4 cores had one main cause. A lag lowered the age limits, lower limits made most lists urgent, urgent lists took the stream and woke their receivers, and that kept the lag.
[Requests for late ages](keepalive-datagrams.md#ages-on-lossy-links) replaced the urgent lists, [early keepalives share wake-ups](keepalive-datagrams.md#early-keepalives-that-share-a-wake-up), and a
[stall notice](link-timers.md#stall-notices) keeps the adjacencies of a hub whose neighbors run on time.

`WavesOfRequestsBesideHeavyKeepalivesLeaveEveryTunnelConfirmed` passed only for some of the simulator's seeds. Each row changes one thing while a router batches:

| Variant | Seeds that fail, of 8 |
| --- | --- |
| A tick advances by up to 100 ms to share an early keepalive's wake-up, as before | 3 |
| By 150 ms | 4 |
| **By 50 ms**; never | 0, and 0 of 16 on a later commit; 0 |
| No lower age limits; limits lower by twice as much | 3; 1 |
| Early keepalives 20 ms apart, instead of 50; 100 ms apart | 8, with over 12,000 violations each or without an end; 8, none of which ended |

A tick ends a batch, so advanced ticks shortened the batches when they mattered most. The simulated wake-up of that test costs as much as a tick's frames. A real one costs a fifth, and the real effect of this step was not measured.

Real runs, one each, beside builds. The whole of `pomona-600` had its driver on the same 4 cores. Neither row has the last step, or the renewed repair window.

| | Violations | Adjacencies lost | Signaled cuts, p99 in ms | Burst, s |
| --- | --- | --- | --- | --- |
| `ca65520a` | At least 5,476, and no report after 240 s | | | |
| With the three changes | 13 | 0 | 474; 1,148 | 6.7 |

**What stands in the way.** No run had a quiet machine, and this one had up to 38% of steal time.

- The listed violations are late down events. The silent cut met extended leases, so 3,300 tunnels expired by their evidence, and some head-ends reported that after more than the 100 ms that P3 leaves them.
  Expiring earlier on a late router would take that time from the slack of working tunnels. It could be limited to evidence that has stopped advancing.
- The second cut is slow from its median on (720 ms against 97). It follows a repair by 8 s, so probably the routers still batch for its moves and plans, and a repair meets a sleeping router at each hop.
- An idle tick costs about 300 µs on that machine, for 1.1 cores. The profile is flat: own code 38%, of which the ages are a quarter, the kernel 36%, libc 15% and OpenSSL 12%. Only fewer datagrams would halve that.
