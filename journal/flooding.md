# Flooding

The problem: a frame costs a system call at each end and usually a wake-up of 55 to 70 µs, while a record in it
costs about 1 µs (bandwidth) or 4 to 10 µs (topology) to install, and only a hash of its body if it is a duplicate.
Flooding each reservation of a 5,000-tunnel burst would take about 105 million frames. The budget is 50,000 frames
and 1 million record copies, and flooding a cut must leave the CPU to restoration.

Unless a section says otherwise, the counts come from the in-memory network of `tests/unit/core/link_state`, given
the 600 routers, 2,400 links and delays of `pomona-600`. It has no CPU time and no signaling, and counts a slice
as a wake-up. `flooding_cost_test.cc` repeats the main counts on a synthetic mesh.

## Bandwidth records

One round, in which every router originates a record. The time runs from 10 ms before the tick to the last install.

| Design | Frames | Copies | Wake-ups | Time |
| --- | --- | --- | --- | --- |
| All links, 10 ms hold at each hop | 50,138 | 1,984,818 | 41,941 | 145 ms |
| Biconnected: the tree and a second forest | 11,020 | 743,520 | 19,823 | 118 ms |
| Tree, 10 ms hold at each hop | 13,145 | 359,400 | 18,090 | 156 ms |
| **Tree, time slots up and one batch down** | 1,796 | 359,400 | 5,946 | 103 ms |
| The same, clocks up to 5 ms apart | 1,796 | 359,400 | 7,618 | 101 ms |
| The same, clocks up to 1 s apart | 35,586 | 359,400 | 66,328 | 1,167 ms |

Wake-ups include keepalives, for 200 ms or, in the last row, 1.2 s. One round on all links already exceeds both
budgets, and a burst that spans a tick needs two rounds, which only the tree affords. Copies are then the limit, not
frames, which is why ordinary changes wait for the 1 s tick and only a link that fills or empties goes out on the
200 ms tick. The slots cost a lone record some time: 175 ms against 135 ms.

With whole routers in the simulator, the 5,000-tunnel burst of `pomona-600` and its churn originated 728 records,
in 3,829 frames and 436,072 copies. That burst fell between two ticks.

The tree's weakness is a cut: records stop at the break until the tree is recomputed, 50 to 250 ms later. They are
hints, restoration has its own feedback, and bandwidth flooding pauses after a cut anyway, so the biconnected
topology's doubled copies buy little. It and `all_links` remain as the `flooding` setting.

Keeping the set of missing records for links outside the tree makes a tree change exact without a digest
mismatch: the random fault test converges with digests removed from every frame. After the three cuts below, the
links that joined the tree exchanged 0 to 88 frames of announcements.

## Topology records after a cut

Three conduits with 8, 8 and 10 links, cut 100 µs apart. Frames are those of the first 48 ms, the window of
restoration. The last column is the last route change on any router.

| First hold | Gap | Second end's record | Frames | Routes, ms |
| --- | --- | --- | --- | --- |
| 0 | 4 ms, doubling to 8 | at once | 15,044; 12,972; 15,368 | 29; 21; 26 |
| 0 | 12 ms | at once | 12,980; 11,586; 14,291 | 45; 33; 42 |
| 0 | 4 ms, doubling to 8 | deferred | 12,670; 11,099; 13,900 | 29; 21; 26 |
| 0 | 20 ms | deferred | 11,299; 10,918; 11,555 | 69; 49; 66 |
| 2 ms | 12 ms | at once | 6,643; 5,950; 8,868 | 28; 29; 32 |
| 1 ms | 12 ms | deferred | 5,262; 4,022; 7,416 | 27; 21; 31 |
| 4 ms | 12 ms | deferred | 3,699; 3,412; 6,954 | 46; 47; 44 |
| **2 ms** | **8 ms** | **deferred** | 4,037; 3,471; 7,071 | 28; 29; 28 |

The first design sent the first record at once and expected a gap to collect the rest into one more frame. That
guess was wrong: the records set out a fraction of a millisecond apart, and a longer gap only delayed them. A short
hold before the first flush merges them near the cut, after which they travel as one wave, at close to the 2,900
frames of a single record. Deferring the record of a link's second end, which changes no route, saves another 20 to
40%. Without link delay, routes converge in 19 to 27 ms.

Untried: sending topology records on a sparse subgraph first, and skipping neighbors that the sender also has.

## Cold start

Routers start evenly over 2 s. The time runs from the last start to the last install.

| Design | Frames | Copies | Announcements | Bytes | Time |
| --- | --- | --- | --- | --- | --- |
| Announce only to a new adjacency | 132,878 | 2,936,339 | 514,314 | 1,480 MB | 137 ms |
| Announce over 16 pending; gap fixed at 8 ms | 388,409 | 2,401,490 | 1,551,452 | 1,254 MB | 47 ms |
| **Announce over 16 pending; gap up to 32 ms** | 155,970 | 1,114,040 | 3,455,725 | 652 MB | 350 ms |

At 600 routers the first and last rows are close: fewer bytes against more round trips. Bytes grow with the square
of the network and frames about linearly, so announcing is the one that scales. Coalescing link-ups kept origination
to 1,712 records for 4,800 link ends, and no bandwidth record is needed, because none means nothing reserved.

## Memory and CPU

One database, filled from the workloads' topologies, on a busy machine.

| | 600 routers | 6,000 routers |
| --- | --- | --- |
| Resident memory of records and graph | 1.3 MB | 11.4 MB |
| Install a topology record: first, later | 8 µs, 4 µs | 11 µs, 6 µs |
| Install a bandwidth record | 0.7 µs | 1.2 µs |
| Reachability and digests, on a tick after a change | 0.08 ms | 2.0 ms |
| Flooding tree, once after a change | 0.15 ms | 3.6 ms |
| Routes, for each query | 0.6 ms | 7.8 ms |
| Database listing, for each query | 3.6 ms, 1.3 MB | 45 ms, 13 MB |

## Cold caches

A round costs each router one install for every router in the network. The table above has a warm cache, but 19 routers a core
evict each other's databases, and an install is a chain of six dependent loads: hash table, origin, node, edge list, edges.
`flooding_benchmark` lets 19 receivers take turns, and includes five digests a round. Four runs each, on two idle virtual machines:

| µs for each record | 600 routers | 6,000 routers |
| --- | --- | --- |
| Before | 2.3 to 2.7 | 2.5 to 3.5 |
| Digests as running sums, and bodies overwritten in place (two runs, on a busy machine) | 1.9 | 2.4 to 2.5 |
| **Also prefetching, for 16 records at once** | 1.0 to 1.3 | 0.72, 0.75, 0.77, 1.5 |

The first attempt at prefetching gained nothing, because GCC removed the calls: it sees no side effect in a prefetch.
The middle row is that build. Decoding lazily was not built, since every router searches and so reads the edges anyway.

## Minor changes

At 6,000 routers, installing one round took about 3 of a machine's 8 cores for a second, and the initial load and a burst fill every round. A
longer interval for all changes would let a head-end refuse a request for which bandwidth has been freed: it waits two
intervals, and must answer within 5 s. But a view that shows too much bandwidth refuses nothing, because the ledger admits and its
PathErr corrects the view. So only decreases of under a half wait longer, and routers take turns, so that a round has at most about
2,000 of them. The limit of 3 s is what P4 leaves after damping and reoptimization.

It was measured only together with the cheaper install ([scale.md](scale.md#growth)). It changes nothing up to 2,000 routers, and
little under churn, where half of the changes free bandwidth.

## Records that miss their slot

On a saturated machine a round's records reach the root one by one. Each left again after 10 ms, and cost a frame on each of the tree's 599 links. A batch that took several slices to install was also relayed in as many frames.
Now the root holds late records for 50 ms, other routers hold those for their children for 100 ms, and a batch is relayed once it is installed. A burst of `pomona-600` on 16 cores then took 8,700 and 10,100 flood frames,
or 13,100 and 17,900 with the overload policy's earlier batching. It was not measured without this change on the same commit.

Decoding on first use stays unbuilt: a repair's search would then decode up to 600 records, about 1 ms, at the worst moment. [large-networks.md](large-networks.md) has its limit, and what changes above 1,000 routers.
