# Flooding above 1,000 routers

**Problem.** Every router repeats the same work. In a real run of 6,000 routers (`ca65520a`), 200 requests a second took 105 to 120 of 320 cores, against 45 when idle, with 6.3 million bandwidth copies a second.
A machine's return raised all 40 machines from 45 to 80% for 2 s, with 27 million announcements and 16 million topology copies.

**Method.** Unless a figure says otherwise, it is one simulated run of 2,000 routers on 13 machines of 8 cores, with 150 neighboring routers on the last one. CPU times are the model's, and include about 7 s a second of idle work.
The first table has no tunnels, so a withdrawal is not delayed by 80 ms.

## Topology records

| Flood frames; modeled CPU s | `ca65520a` | [Incremental tree](whole-graph-searches.md) | Also on the tree, and one source |
| --- | --- | --- | --- |
| Cold start | 1,000,000; 237 | 1,000,000; 238 | 453,000; 204 |
| Its announcements | 22.7 million | 22.5 million | 8.8 million |
| A conduit's cut, 1 s | 21,000; 10.2 | 22,000; 9.2 | 2,800; 6.8 |
| Until the last route changed | 77 ms | 75 ms | 161 ms |
| Its repair | 68,000 | 46,000 | 3,800 |
| A machine's loss, 2 s | 62,000; 27.2 | 58,000; 26.5 | 6,300; 17.2 |
| Its return | 407,000; 91 | 355,000; 84 | 49,000; 53 |
| Its announcements; the machine's own CPU s | 2.5 million; 16.7 | 2.5 million; 16.8 | 856,000; 16.0 |
| Until the last route changed | 3.6 s | 3.2 s | 3.6 s |

The floor of a cut is 2,000 frames. The last column's two changes were not measured apart, since the second needs the first.

**A cut breaks the tree, so why does it deliver?** A router updates its tree before it relays a record. Take a router whose set of records is not contained in another's. Its tree neighbors receive that set, and so compute the
same tree. Each router sends its own record on all its links, so that tree spans the partition and has no link that is down. `RandomFaultTest` converges so with all digests removed.
If the update is deferred, because the failure is near the root, records take every link, as with the temporary flooding of RFC 9667.

| Other options, not built | Why |
| --- | --- |
| All links within a few hops of the failure, and the old tree beyond | No radius joins the fragments of a lost site or machine |
| The other links announce what is still missing after a digest's timeout | About a second for each break of the tree |

**At 600 routers** with their tunnels, the tree saves 6,300 of a cut's 10,000 flood frames and 0.5 to 0.7 modeled CPU seconds. But routes take 196 ms instead of 111 to 118, against a limit of 200, and a repaired link waits for the tick. So smaller networks keep all links.

**One source gains little on the returning machine.** The guess was that its eight summaries cost it much. Its time goes to installing 2,000 records in each of 150 routers, and the gain is on the other machines. Links that join the tree still
announce their sets, so one router's return announces about 9 databases instead of 15. Digests cannot clear those sets while the new records are in flight; digests for ranges of origins could, and were not built.

## The cost of a record

`flooding_benchmark` parses, installs and relays records at 19 routers that share a core. Medians of three alternating runs on a busy machine, in µs:

| | `ca65520a` | Now | Bandwidth records only stored |
| --- | --- | --- | --- |
| Bandwidth, 600 routers, one link changed; all eight | 1.29; 1.47 | 1.05; 1.18 | 0.25; 0.27 |
| The same at 6,000 | 1.92; 2.04 | 1.11; 1.25 | 0.23; 0.27 |
| A first topology record, at 600; at 6,000 | 10.8; 16.6 | 9.0; 11.3 | |

A batch's bodies are one string, which ended two allocations for each record and gave most of the gain for bandwidth. Unchanged links are skipped too. A first topology record prefetches its neighbors.
The check of equal digests no longer visits each pending record, which had 3.1% of the CPU time under churn at 6,000. A slice without flooding work no longer reads the neighbors' queues; that was not measured by itself.
On 600 real routers and 16 busy cores, the 2 s around a full round took 3.85 CPU seconds instead of 4.26 (medians of nine; 3.5 to 4.2 and 3.8 to 4.5), with other changes between the two builds.

**Decoding on first use is not built.** The last column is its limit, with no validation and no later decoding: 0.9 µs a copy, which is 3 of 320 cores under churn at 6,000 routers, and 0.3 CPU seconds of a round at 600. Against that,
every search would test each edge for staleness, a repair would decode at the worst moment, and a record must be parsed anyway, to validate it and to wake blocked setups. Fixed-width values would parse faster, but a third more bytes
cost about as much in frames; that is an estimate.

## Thresholds

With 133,000 tunnels and 66 requests a second:

| In 6 s | Every change | Changes within 2% wait up to 5 s |
| --- | --- | --- |
| Records; copies | 2,502; 5.0 million | 1,293; 2.6 million |
| Flood frames; modeled CPU s | 62,000; 92 | 52,000; 79 |
| From the last request to the last change of a database | 0.6 s | 2.8 s |

The initial load gains nothing: 16.8 and 16.9 million copies. The limit of 5 s bounds the gain, since each change is still advertised, and only those of one router merge.

- **Is the network still changing?** A record with a larger increase says so, and needs no flag: a postponed record never has one, so postponed records cannot keep each other waiting.
- **What does a down tunnel need?** The owner of a link cannot know, since a head-end signals no path that its database rules out. So the head-end's record names its largest blocked restoration, rounded up to a power of two. That takes one tick to arrive.
  Postponing only decreases would need no such field, but half of the changes under churn are increases.

## What remains

- **Memory is not reduced**, apart from 64 of about 2,450 bytes for each router in the network; 6,000 real routers still take 21 MB each. By the sizes of the structures, edge details have 640 bytes, topology bodies 520, labels 400, edges 256, nodes 190 and
  origins 144. 12 MB need about 1,300: unreserved bandwidth and names would have to be read from the bodies, and the bodies compressed. The simulator shares no records.
- A returning machine installs 900,000 topology records at 6,000 routers, which is 10 CPU seconds by the benchmark. Its return is not faster than before in the simulator.
- In a real cold start of 6,000 routers, the tree's update took 3.7% of the CPU time, since depths fall again and again while the graph grows.
- Records that miss their slot leave the root every 50 ms, so a saturated network can send 20 small batches a second on each tree link.
