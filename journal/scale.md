# Several machines, and 6,000 routers

Every figure here is from **virtual machines** with 8 vCPUs (AMD EPYC) and 32 GB, joined by a **tunneled network** with a
round trip of 2 to 4 ms, which adds to the emulated delay but not to the floor. The tunnels use the machines' own
cores. A fixed loop ran up to 3.8 times slower on one loaded machine than on another. Each figure is from one run.

```sh
pomona --lab DIR lab prepare WORKLOAD --hosts hosts.csv              # then copy DIR to every machine
pomona --lab DIR lab up WORKLOAD --host HOST                         # on each host; its time is the cold start
pomona --lab DIR lab run WORKLOAD --attach --clock-skew 5 [--may-fail HOST]   # on one more machine
```

From the second soak on, a script kept the clocks within about 2 ms. From `a551ef8` on, the driver, and no router, ran
with jemalloc, because glibc's `_int_malloc` took 20% of its one thread. The soak's driver shared a host. The soak and
the runs of `4826dc9` had the default `--clock-skew`. PSS is the mean of all routers, read from `/proc` after the run.

## No acknowledged write is lost

`pomona-600` on 4 machines. A power loss kills every process without closing its connections, and drops unsynced
writes.

| Commit | Client | Faults, in order | Result |
| --- | --- | --- | --- |
| `4826dc9` | A separate script with 256 writers | Power loss of one machine; partition of one for 10 s; power loss of all four; one destroyed and replaced by an empty one | 28,101 acknowledged writes to 12,800 tunnels, none lost; a separate audit found nothing |
| `4826dc9` | `lab run`, 200 requests/s | Power loss; partition for 15 s; replacement | 28,102 acknowledged, none lost; **16 violations**, explained below |
| `8ff46b8` | The same | Power loss; partition for 15 s; power loss and an emptied disk | No violation |

The script shares no code with the product. Each tunnel had one writer, each write set a new bandwidth, and a read
before every write and at the end had to show the last acknowledged write or one with an unknown outcome.

The 16 violations were requests that failed within 40 ms on a restarted machine: the client's pool still held
connections from before the power loss. A failure now discards the router's idle connections. The same test found that
`pomonad` refused the host name that `lab prepare` wrote to `api.listen`.

Losing a quarter of the network is slow to repair. In the last run, one machine's loss took down 25,696 tunnels, most
with an end on it; 42% of the planner's bandwidth was back within 2 s (99.7% for the other machine), and the survivors
lost adjacencies of their own. That run also counted 28 needless refusals; see [needless-refusals.md](needless-refusals.md).

## Soak

`pomona-600` on 4 machines, 30 minutes of 100 adds and 100 deletes a second, and a cut every 20 s (every third
silent). The last soak ran `16a86f9` with the changes of `48f4a4f` and `46f2fbc`. All 360,000 requests were acknowledged, with
no violation and no unexpected adjacency loss. Each of the 90 cuts restored at least 99.1% of the planner's bandwidth.

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 29 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PSS per router, MB | 5.43 | 5.71 | 5.79 | 5.81 | 5.84 | 5.85 | 5.86 |
| The largest router, MB | 13.4 | 14.6 | 14.2 | 14.2 | 14.2 | 14.6 | 14.3 |
| Data directory, MB | 0.96 | 1.09 | 1.09 | 1.09 | 1.09 | 1.09 | 1.09 |
| Request p50, ms | 12.4 | 13.2 | 14.0 | 12.7 | 11.7 | 12.8 | 13.7 |
| Request p99, ms | 79 | 82 | 72 | 75 | 56 | 64 | 67 |

Memory used to grow from 5.1 to 6.3 MB (`da7caf1`). The cause was the event buffer: its 2 MiB are sized for a burst, and a quiet router
needed hours to fill them. Events now leave after 5 minutes, down to 64 KiB. The price is a shorter history for `pomona events`.
Allocating the whole buffer at the start would be flat too, but 2 MB higher. One soak ran both versions side by side:

| PSS, MB, at minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 122 routers with the limit alone | 5.30 | 5.56 | 5.82 | 6.04 | 6.17 | 6.32 | 6.43 |
| 478 routers with the retention time | 5.13 | 5.42 | 5.50 | 5.52 | 5.54 | 5.55 | 5.56 |

About 0.05 MB in the last 15 minutes remain, and were not attributed. Each tunnel's history, of at most 16 entries, is a candidate.

An early soak, on `4826dc9`, was stopped after about 15 minutes with over 1,500 violations. The clocks had drifted 56 ms
apart, beyond the checker's 40 ms. That is the probable cause, but the run showed no message before its end; it now does.

## Growth

The workloads have 4 links and 67 tunnels for each router, and a burst of an eighth of the tunnels.

| | 600 | 2,000 | 6,000, runs 11 and 12 | 6,000 |
| --- | --- | --- | --- | --- |
| Commit | `8ff46b8` and `a652945` | `94e2c20` | `94e2c20` | `61e38a6` |
| Machines; routers a core | 4; 19 | 13; 19 | 40; 19 | 77; 9.7 |
| Cold start | 2.1 s | 5.5 s | 12.5 s (first run) | 4.8 s |
| PSS per router | 5.3 MB | 9.3 MB | 19.5 MB; 33.0 at most (first run) | 18.3 MB; 29.3 at most |
| Two signaled cuts: p99, ms | 135, 126 | 223, 163 | 178, 154; 221, 173 | 125, 141 |
| The same over the floor | 5.7, 5.3 | 5.2, 3.9 | 5.0, 4.5; 6.2, 5.1 | 3.5, 4.1 |
| Silent cut: p99, ms | 889 | 933 | 870; 880 | 910 |
| Burst: duration; flood frames | 0.6 s; 14,236 | 1.1 s; 150,502 | 2.2 s; 1.3 million (run 1 below) | 3.4 s; 1.4 million (first run below) |
| Violations | 0 | 0 | **P4, in both** | 0 |

### 6,000 routers at 19 a core

These runs have [admission by the run queue's length](overload.md) and the [threaded driver](driver.md), on 40 machines. The workload is that of the
[earlier runs](#earlier-runs-at-19-a-core): a machine with 150 routers loses power as the burst starts, and restarts 9 s later.

| Run | Change | Tunnels over the lost machine | Two cuts: p99, ms | 17 conduits: p99, ms; the planner's bandwidth in 2 s | Unexpected adjacency losses | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 13 | | 20,709 | 235, 215 | over 2,000; 94.8% | 312 | 1, P4 |
| 14 | No searches while the database loads; a lower limit after long waits | 20,724 | 241, 253 | 1,414; 100% | 7 | **0** |
| 15 | One index in a slice; another machine is lost | 36,217 | 225, 237 | 1,180; 99.8% | 1 | **0** |
| 16 | `769b5f5`: up to 20 waiting threads a core are admitted, and notices end a sleep. A new set of machines | 20,705 | 208, 161 | 1,248; 100% | 90 | **0** |
| 17 | Another machine is lost | 36,272 | 263, 210 | 1,067; 100% | 175 | **0** |
| 18 | At this size, at most 9 waiting threads are admitted | 36,222 | 223, 174 | 1,254; 99.9% | 42 | **0** |

Run 13 showed why P4 had been missed. The restarted machine was saturated for 30 s, and the others for a few seconds. In a profile of its first 6 s,
40% went to path searches and their distance tables. Each head-end signals its saved tunnels at once, and every batch of records woke them all to search
a graph that did not yet hold their tail-ends. That took the CPU time from the loading, which prolonged the searching. With searches held back, the
machine was saturated for about 8 s.

The longest slices in run 14 took 41 to 66 ms of CPU time, when the loading ended: the SRLG index, the distance table and the first searches all fell into one.

The listed adjacency losses of runs 16 to 18 all came 8 to 10 s after the machine's restart, about when its routers finish loading. They were not traced further, and
one run does not show that the lower limit helps. Only 31 to 88% of the planner's bandwidth was back 2 s after the machine's loss in runs 14 to 18. The burst took 3.1 to 5.0 s. After run 16,
the mean PSS was 19.6 MB, and the largest 32.3 MB. A cold start took 13 to 19 s.

### Earlier runs at 19 a core

These have the first design of overload control or none, and did not reliably keep P4. Each run has the initial
load, three cuts, the burst of 50,000, and at 66 s a cut of 17 conduits with 36,000 tunnels. From run 2 on, a machine with 150 routers
loses power as the burst starts, and restarts 9 s later. All ran on the same 40 machines.

| Run | Change from the previous run | Two cuts: p99, ms | 17 conduits: p99, ms; the planner's bandwidth in 2 s | Unexpected adjacency losses | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | [Cheaper and rarer bandwidth records](flooding.md#cold-caches); no overload control | 167, 176 | 1,034; 99.9% | 0 | **0** |
| 2 | The loss of a machine | 244, 271 | over 2,000; 80% | 4,707, for 55 s | 145, P3 and P4 |
| 3 | [Overload control](overload.md) above 20 ms (`4053218`) | 621, 566 | over 2,000; 87% | 0 | 1, P4 |
| 4 | Cheaper reachability and fit filter; above 60 ms, squared | 171, 164 | 786; 99.4% | 3 | **0** |
| 5 | Above 22 ms, cubed (`7c52879`) | 424, 143 | over 2,000; 96% | 0 | 1, P4 |
| 6 | Above 60 ms, cubed | 1,680, 141 | over 2,000; 96% | 116 | 10, P2 and P4 |
| 7 | Above 50 ms, with a scaled unit; planning waits for a full database | 167, 132 | over 2,000; 97% | 82 | 10,879 |
| 8 | A bound on detours | | over 2,000; 98.6% | 69 | 9,183 |
| 9 | Explanations count against a slice | 226, 178 | over 2,000; 98.4% | 10 | 3, P2 |
| 10 | None | 298, 158 | 1,813; 99.0% | 3 | 2, P2 |
| 11 | The driver's replay is bounded by time (`94e2c20`) | 178, 154 | 1,677; 99.1% | 0 | 1, P4 |
| 12 | None | 221, 173 | 1,358; 99.9% | 11 | 2, P4 |

Runs also took in other changes of the same hour. Run 4 is one run, and had the defect of runs 6 to 8 too, so its settings are not
known to be better. What the profiles showed:

| Seen as | Cause | Change |
| --- | --- | --- |
| 37% of the CPU time after the machine's loss | Every head-end ran widest-path searches for its tunnels to the lost routers | `FitFilter` first searches backward from the tail-end: 3% |
| 20% while links flapped | Reachability on every keepalive tick, and the flooding tree | A hold time, and prefetching |
| An ordinary cut took 420 to 620 ms | Slices grow with the network, so a restoration alone exceeded the tolerated queue delay | It grows from 22 ms at 1,466 routers to 50 ms |
| 20% on the restarted machine | The SRLG index was rebuilt again and again while the database filled | Planning waits, and sites are updated apart |
| One router lost all its leases every few seconds, in runs 7 and 8 still during the audit, which explains their counts | Its links were full, and it explained dozens of blocked tunnels in a slice. `SearchBudget` did not see the search for the blocking cut | It does now. Unbounded detours were the first guess, and bounding them did not help |
| Replies after 7.1 to 9.2 s, from several machines in the same millisecond | The driver spent 8 s checking refusals, in slices of 1,000 history entries, and read replies late | Slices of 1 ms. It did not recur in two runs |

The last row probably also explains the P2 violation of the second run below.

In run 11 the databases still differed 14.5 s after the machine's restart, and in run 12 they differed 19 s after the repair of the 17
conduits. The restarted machine needs about 7 s of all its cores to load 150 databases. Restoration, reoptimization, up to
3 s for a minor change and the pauses of overload control all come after that. Only 32 to 49% of the planner's bandwidth was back 2 s after the machine's loss.

Overload control was also run with `pomona-600` and its driver on 4 cores of these machines (`7c52879`, `taskset -c 0-3`), eight times for each of
five settings. None finished the initial load in 150 s. With 22 ms, 5,200 to 9,100 leases expired; with 40 or 60 ms, 8,400 to 67,000.

### 6,000 routers at 10 a core

One run of `093ec9c` on 75 machines, with the same workload and the loss of a machine with 80 routers a second before the burst.

| | |
| --- | --- |
| Two signaled cuts; the silent one: p99, ms | 144 (4.1 times the floor), 113 (3.3); 766 |
| The machine's loss: the planner's bandwidth within 2 s | 96.5% |
| Burst: duration; flood frames | 3.9 s; 4.7 million |
| 17 conduits: restored of affected; p99 | 36,267 of 36,273; 477 ms |
| Unexpected adjacency losses; needless refusals | 0; 0 |
| Violations | **73**; the ten examples are all late answers |

P4 held, so its misses at 19 a core come with the density. The ten examples all concern one head-end whose links are full: one in the
initial load, and nine of its batch of 263 in the burst, 30 to 60 ms apart. No request got the router's own 503 after 5 s, and the slowest
acknowledgment took 4.3 s, so these were refusals that were decided in time and then written or read slowly. The driver read one TLS record between two
replay steps ([driver.md](driver.md)).

### 6,000 routers at 9.7 a core

These three runs are older. They add a cut of 17 conduits at once. In the last two, one machine with 78 routers loses
power as the burst of 50,000 starts, and restarts 9 s later. About 398,100 of the 400,000 initial tunnels fit.

| | First run | Second run | Third run |
| --- | --- | --- | --- |
| Commit; machines | `a2bcabe` with the changes of `8ff46b8` and the deferral below; 79 | `a652945`; 77 | `61e38a6`; 77 |
| Two signaled cuts: p99, ms | 189, 118 | 135, 158 | 125, 141 |
| 17 conduits: restored of affected; p99 | 37,750 of 37,752; 453 ms | 36,747 of 36,750; 630 ms | 36,707 of 36,709; 480 ms |
| Burst: duration; flood frames | 3.4 s; 1.4 million | 5.1 s; 17 million | 5.0 s; 12 million |
| Machine loss: the planner's bandwidth within 2 s | | 26% | 26% |
| Unexpected adjacency losses | 0 | 304 | 261 |
| Violations | 1 | 67 | **0** |

The violations of the first run, and the 50 that the second listed, were replies in the initial load that the saturated
driver timed at 7.0 to 8.3 s, against a deadline of 7 s. The third run has smaller waves. One more P2 violation of the second
run came after its last cut was issued. The report had no room left for its message, so its cause is not certain.

The third run keeps every promise, but the machine's loss overloads its neighbors: the adjacency losses start 2 s after it.

## What grew faster than the job

Before these changes 2,000 routers collapsed in the initial load. The loop is always the same. With 19 runnable processes
a core, a slice takes 19 times its CPU time. A lease must survive about five slices at its two ends, so one slice may cost
less than 10 ms. A lost lease is a topology change for every router, and takes tunnels down, which costs more CPU time.
The changes were made in this order, and not measured one by one.

| Cost | Seen as | Change |
| --- | --- | --- |
| The SRLG index was rebuilt for each link that came up | 28% of the CPU time, 2,000 routers | Only when the graph's structure changes |
| Slices were bounded by the number of searches; blocked setups woke every 20 ms | Searches had 37% | `SearchBudget` counts expansions; the interval grows with the network |
| Leases waited behind megabytes of records | 6,000 routers had not converged 45 s after a cold start | `FlowControl`, a window for each adjacency. Then they did |
| Reachability and the flooding tree searched the whole graph on every tick | 40% | Reachability is confirmed around the changed links; the tree has a hold time and one search |
| All 16 landmarks were computed in one slice | Found by reading | One for each search |
| Every scarcity report reached every router, and again once the log overflowed | 30 to 40% in a collapse after the burst | At most 1,024 in 500 ms |
| The driver's TLS used the system's preferred P-384, and its pool was too small | 85 s before the first request | X25519, and more descriptors: 10 to 20 s |
| The driver sent waves of 36,000 tunnels, and timed the replies late | 38,812 late replies; 1 and 66 with waves of 8,000 | Waves of at most 4,000 |

Tried at 6,000 routers and 19 a core, without preventing the collapse, and not kept:

- `--no-plans`. One run got through the load and the three cuts, and collapsed in the burst; two collapsed in the load.
- Deferring searches, plans and scarcity reports while slices are late and a lease is old. Flooding, reachability and
  the tree alone kept the machines saturated.
- A pacing interval of 2 s. The first losses came at about the same point of the load.

Before any loss, two sampled machines were at most 20% idle during the load, and installing bandwidth records led the profile: each
router installed one from every other router each second, and 150 databases of 11 MB share a 32 MB cache. With the
[cheaper records](flooding.md#cold-caches) they are about half idle.

## On paper: 60,000 routers

In the order in which they would break:

1. **Bandwidth records.** Their total cost is quadratic. Under heavy churn each router would install up to 60,000 a second, about 6 MB/s on each
   tree link, and 45 ms of CPU time. A window of 768 records allows that only on links with a round trip
   under 13 ms. Records would have to be sent less often with distance, or stay within areas.
2. **Searches of the whole graph.** Reachability after a partition, the flooding tree, a landmark or a failed search would
   take 20 to 50 ms each and cannot be interrupted. That is tolerable only with a core for each router.
3. **Global triggers.** Each repair starts a reoptimization pass on every head-end, and repairs are ten times as frequent. P4's
   10 s without a change would rarely occur.
4. **Memory.** About 120 MB for each router and 7 TB for a lab. `GET /v1/database` would build 130 MB within one slice.
5. **The driver.** It has one thread and at most 16,384 connections, so it would handshake for nearly every query. It would
   have to run in shards.

Signaling, ledgers and the request log depend on a router's own tunnels, not on the network's size. Areas would remove the first four.

## Fault exploration

`pomona sim explore --first-seed N --seed-count 25000 --jobs 8` on each of 4 machines: seeds 7,000,000 to 7,099,999 on
`8ff46b8`, and 8,000,000 to 8,099,999 on `61e38a6`. None failed.
