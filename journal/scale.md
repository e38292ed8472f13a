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

`da7caf1`, `pomona-600` on 4 machines, 30 minutes of 100 adds and 100 deletes a second, and a cut every 20 s (every third
silent). All 360,000 requests were acknowledged, with no violation and no unexpected adjacency loss. Each of the 90
cuts restored at least 99.1% of the planner's bandwidth.

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 29 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PSS per router, MB | 5.12 | 5.45 | 5.71 | 5.92 | 6.06 | 6.18 | 6.28 |
| Data directory, MB | 1.00 | 1.09 | 1.09 | 1.09 | 1.09 | 1.09 | 1.09 |
| Request p50, ms | 14.0 | 13.1 | 18.9 | 21.2 | 22.0 | 16.5 | 13.4 |
| Request p99, ms | 126 | 106 | 168 | 376 | 263 | 176 | 220 |

Disk use is flat. Latency rose in the middle and came back. **Memory is not flat**: its growth slows, but was still
0.1 MB in the last 5 minutes. The largest router stayed between 11.4 and 12.0 MB from minute 5, which suggests bounded
buffers that fill slowly on quiet routers rather than a leak. No longer run has confirmed that.

A first soak, on `4826dc9`, was stopped after about 15 minutes with over 1,500 violations. The clocks had drifted 56 ms
apart, beyond the checker's 40 ms. That is the probable cause, but the run showed no message before its end; it now does.

## Growth

The workloads have 4 links and 67 tunnels for each router, and a burst of an eighth of the tunnels.

| | 600 | 2,000 | 6,000 | 6,000 |
| --- | --- | --- | --- | --- |
| Commit | `8ff46b8` | `8ff46b8` | `8ff46b8` | `61e38a6` |
| Machines; routers a core | 4; 19 | 13; 19 | 40; 19 | 77; 9.7 |
| Cold start | 2.1 s | 4.5 s | 18.5 s (`a551ef8`) | 4.8 s |
| PSS per router | 5.3 MB | 8.6 MB | | 18.3 MB; 29.3 at most |
| Two signaled cuts: p99, ms | 135, 126 | 342, 250 | | 125, 141 |
| The same over the floor | 5.7, 5.3 | 9.2, 6.8 | | 3.5, 4.1 |
| Silent cut: p99, ms | 889 | 1,011 | | 910 |
| Burst: duration; flood frames | 0.6 s; 14,236 | 1.1 s; 104,971 | | 3.4 s; 1.4 million (first run below) |
| Violations | 0 | 0 | **collapses** | 0 |

The `8ff46b8` binaries also had the one-line change of `a652945`, and the one with 6,000 routers paced at 2 s.

**The target of 6,000 routers at 19 a core is missed.** On these machines such a lab starts, but during the initial
load or the burst it loses a few leases, and then flaps until it is stopped. At half that density it holds. No run
reached 3 times the floor; PSS is well within 32 MB.

Three runs at half that density add a cut of 17 conduits at once. In the last two, one machine with 78 routers loses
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
run came after its last cut was issued. The report had no room left for its message, so it is **unexplained**.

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
router installs one from every other router each second, and 150 databases of 11 MB share a 32 MB cache. The next step
would be to renew leases outside the slice that does the work, and to bound what still has no bound: one failure's
explanation, the widest-path filter, and a slice's signaling input. The collapse needs routers that share cores, so it limits
labs and dense hosts; but a network that does not recover from overload by itself is a defect.

## On paper: 60,000 routers

In the order in which they would break:

1. **Bandwidth records.** Their total cost is quadratic. Each router would install 60,000 a second, about 6 MB/s on each
   tree link, and 70 ms of CPU time with a warm cache. A window of 768 records allows that only on links with a round trip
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
