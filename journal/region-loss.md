# The loss of a region

## Problem

A machine with 150 of 6,000 routers lost power in a burst, and its neighbors stayed saturated for over 30 s, with [109,127 violations](growth.md#the-hard-case-a-hole-in-the-map).
We had blamed the repairs that circle the hole. With 600 and 1,200 routers they end within 4 s, and other work kept the cores busy. Removing that work did not suffice for 6,000.

## Method

A temporary build of the simulator counted the messages of each kind and the work units in every 200 ms, and forked at the failure, so that all variants start from one state. Each figure is one run.

| Case | Loss | `sim run` options |
| --- | --- | --- |
| 600 | `pomona-600`. Its 80 most central routers pause 200 ms into the burst, die 1.5 s later, and start 9 s after the pause | `--cores 12 --byte-cost 0.01 --work-cost 0.6` |
| 600, starved | The same | `--cores 8 --byte-cost 0.02 --work-cost 0.6` |
| 1,200 | 80,000 tunnels with a decay of 650 km. One machine's 150 routers pause 50 ms into a burst of 10,000, and restart 9 s later | `--machines 8 --cores 8 --byte-cost 0.015 --work-cost 0.8 --frame-cost 45 --wakeup-cost 45` |

The default byte cost charges 50 µs for a copy of a topology record, which hid everything else.

## Causes

From 3 s after the loss until the return, all cores stayed busy and restored about 100 tunnels a second. On 16 real cores, restorations took 240 million work units, and repairs 5 million.

1. **Retries of down tunnels.** Nearly every head-end has a tunnel to a lost router, or one that no longer fits. Under churn some link always gains bandwidth, so each ran a widest-path search 50 times a second.
2. **Ledger queries.** A request to a lost router must prove that no link to it is up. The [shared poll](topology-poll.md) fails while leases are still expiring, and after 1 s each head-end asked every router instead.
   It also asked the owner of each link into the hole, and repeated all that every 300 ms while the replies were queued. With 1,200 routers, that reached 1.2 million datagram hops a second. It grows with the cube of the network's size: head-ends, routers, and a search for each reply.
3. **Late down events.** Evidence expires 100 ms before P3's deadline, and a head-end in the repairs waits longer for a core.
4. **Long repairs.** Nine in ten reroutes follow a full link, not a failed one. The last repairs had 22 to 28 links, and their evidence expired.

## Each change's own gain

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A series of wake rounds backs off, up to 1 s | 600: violations; restoration units | 408; 88 million | 14; 36 million |
| Over 128 routers are always polled | 600: violations. 1,200: datagram hops in the fifth second | 408. 1,170,000 | 303. 310,000 |
| The poll confirms the links that are down, and a late router does not repeat a query | 600, with both rows above: datagram hops in 200 ms, at 2.8 s | 25,400 | 1,800 |
| All of these | 1,200, against the second row: violations; datagram hops in the fifth second | 32; 310,000 | 0; 38,000 |
| A late head-end whose database has lost a link of the path lets the evidence expire at 1.5 s | 600, starved: late down events | 10 or more | 3 |
| A router that batches counts a search as four if the route has over 16 links | 600, starved: violations before the return | 1,234 | 493 |

The third and fourth rows include the earlier release of the next table. The poll alone now proves a tail-end unreachable, which saves four visits of the graph; that was not measured.
The last change left a site's loss in a burst on `-tight` as it was, on 32 simulated cores: 90% of the bandwidth, and a median of 135 ms.

The first form of the back-off counted from the time at which the tunnels were blocked. One fruitless round then cost a second, and `DownTunnelTakesFreedBandwidthInsteadOfADrainedLink` failed.

**The cost.** Under steady churn, a tunnel that has been down for seconds takes freed bandwidth up to 1 s later. If polls keep failing, a refusal that depends on over 128 routers is a 503 instead of a 409.

## What failed

| Option, in the case 600 | Result |
| --- | --- |
| Repairs wait 250 ms after a silent failure, for a complete map | 16% fewer reroutes, but 60.3% of the bandwidth against 61.3%, and 20 violations against 12. Extended leases expired 600 ms after the others, so the map was not complete |
| A head-end releases an LSP once its tail-end is unreachable, and not after the repair's timeout | 1.2 s sooner, for 61.3% against 59.9%. It moves 5,000 down events and their searches into the repairs |
| At most 5 searches for every repair | The repairs ended 400 ms sooner, but the median rose from 1,330 to 1,610 ms |
| No repair for an LSP whose head-end may be dead | Not built. Those are a quarter of the searches, and no router can tell them from the others until the records have made the head-end unreachable. It then abandons them already |

## Result

`96cb9b64` against `17d5b586`, which also has other changes of the overload policy. The real runs had 16 cores that builds and simulations shared, and did not alternate.

| Case | Violations | Bandwidth in 2 s, % | CPU s |
| --- | --- | --- | --- |
| 600 | 408 → 4 | 60 → 81 | 334 → 317 |
| 600, starved | 29,242 → 10,398 | 17 → 17 | 347 → 343 |
| 600 real processes, two runs each | 8,009, 942 → 3,172, 393 | 75, 61 → 75, 68 | 524, 495 → 422, 423 |

**So promises still break at 37 routers a core, although restorations take a third of the work units.** Working tunnels read `unconfirmed` from 1.9 s after the loss on, and one run had six down events that were about 30 ms late.
[6,000 routers](growth.md#after-the-changes-for-a-lost-region) had 61,374 violations instead of about 109,000, and still only 15% of the bandwidth in 2 s.

## The limit, and what stands in the way

The hole takes the capacity through the middle: the planner places only 6,900 of about 11,000 tunnels in transit. So 97% of its bandwidth needs its order, the largest first, across all routers. Repairs start in the order in which leases expire, and restore more tunnels but less bandwidth.

Those tunnels need about 130,000 RepairResvs, which at 11 µs are 0.1 s of 16 cores, after a hold time of 0.8 s. The routers send twice as many, as many LimitUpdates, and 300,000 copies of topology records.
Each router then runs about every 100 ms, so a repair of 20 links takes 2 s. The profile is flat, with no function over 4%.

In the starved case, nine in ten of the remaining violations follow the return, when the records of 150 routers cross every link. Networks of over 1,000 routers send them on the tree.

## The repair window between machines

A repair renews the window if its frame has waited for a core, and only links within one machine give the time of arrival. We left that as it is. A router without such a link shares its cores with no neighbor,
and in the lab of 6,000 routers on 40 machines every router has one. The notice of a renewal crosses any link. The kernel's timestamps would need a second clock in the transport, and a round trip cannot tell a wait for a core from jitter.
