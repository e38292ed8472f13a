# Forwarding

**Problem.** No packet had followed Pomona's labels. There was no table for a switch, a label was a slot number that the next LSP took at once, and a head-end
tore its old LSP down as soon as the new one's Resv arrived. A switch that lags by a millisecond would lose packets in every move, and could deliver them to another customer.

All figures are of an `-O1` build on 4 cores that other programs kept busy, so they compare options, and are no benchmark.

## The table

The table is derived, not maintained. `HopTable` lists the hops that a slice has changed, and `ForwardingTable` compares their entries with the published ones at the slice's end.
Signaling and repairs therefore know nothing of it, and several changes of one hop in a slice are one event. The list starts with the first read.

- Swap entries do not name the incoming link, so a merge point's entry survives a repair unchanged.
- A tunnel with prefixes and no path has a `drop` entry. Without it, its traffic would follow a shorter prefix to another tail-end during each repair.
- The changes share the event buffer and its `missed_count`, so there is no second stream protocol.

## Labels

A quarantine needs a bound on how long a switch can send an old label, and a dead forwarder sets none. So the first flow of the pipeline has a hard timeout of 30 s. The forwarder
renews it after a query for events, whose answer proves the mirror current; the stream alone can be late by any time. The cost: a forwarder that stays dead stops its router's traffic.

| Option | Outcome |
| --- | --- |
| One cursor over all 20 bits | Not built. It needs a hash lookup for each age of each keepalive, and a label that is released just ahead of the cursor is still reused at once |
| Generation bits in the label | Not built. Two bits last for four quick restarts, and cost three quarters of the labels |
| A first label from the wall clock | Not built. A long-lived label can lie anywhere |
| Every boot starts at a stored or random label | Built first. My guess that a third byte for each label is free was wrong: it and the 3 bytes of a flag in each Path failed three scenarios on slow links, in networks without any forwarder |
| **Small labels until packets follow them, then a stored range** | Chosen. Without a forwarder a router sends the same bytes as before, and stores nothing |

A router enters its range when its table is read, or when a Path says that its head-end has entered its own. The Path matters after a lost disk: restorations arrive before the
forwarder has reconnected. The range's end is stored 4,096 to 8,192 labels ahead, so nothing waits for the disk. After a lost or an old disk the new
range is random, and can meet an old label that a stale upstream switch still sends within its lease. [One explored seed did that](bugs/old_disk_reuses_quarantined_label.md).

## The tag

No router can know the labels of a boot that its disk has forgotten, so the packet itself must name its tunnel.

| Option | Outcome |
| --- | --- |
| The forwarder refuses a label that its switch has had for another tunnel | Not built. It misses a replaced host, whose switch is empty, and needs a new error path in signaling |
| A second label, which the tail-end checks | Not built. Its 20 bits collide once in a million repeated labels, it costs 4 bytes a packet, and a stray packet uses the other tunnel's bandwidth up to its tail-end |
| **46 bits of the tunnel's ID in the Ethernet source address** | Chosen. Links are point-to-point, so the address had no use. It costs no byte and no message, and the first wrong hop drops the frame |

The quarantine stays, for forwarders of other switches, and so that a tunnel's own old label causes no loop. The simulator still reports each repeated label, except for 60 s after a start from an old or an empty disk.

## Make-before-break

A hop holds the Resv in `ResvHeld`, the state in which it already waits for victims. Holding it in the outbox of a `Bound` hop looked simpler, but a RepairResv could then overtake it, and
the head-end would report the old route. After one timeout the router stops holding until the forwarder has caught up, so a dead forwarder costs 200 ms once, not for each setup.
Lingering is the forwarder's job, because the router's table should not list hops that have no reservation.

## The forwarder

It speaks OpenFlow 1.4 itself, in about 300 lines. `ovs-ofctl` would be a process for each change. `libopenvswitch` would make Open vSwitch a build dependency, and has no stable interface.
[Its verification of the switch](switch-verification.md) came later. One bundle is in flight, and the changes that arrive meanwhile share the next. Prefixes and labels are in different tables, so a new path changes one flow.

## The lab

Each row adds to the previous one. `pomona-60` carried its 4,000 tunnels, and 20 of them 1,000 packets a second each.

| Step | Lost without a fault | Lost in 20 resizes |
| --- | --- | --- |
| One `ovs-vswitchd` with 60 bridges | 4,196 of 54,494 | 7,916 of 73,208 |
| One for each router, in its own namespace | 195 of 56,592 | 1,963 of 75,613 |
| Each in a scheduler group of its own | 0 of 55,777 | 0 of 79,205 |

A single switch polls all 540 ports on one thread for each packet, and overflows.

A cut first set the veth pair down. That took 2.4 to 2.9 ms for each link, under a lock that all namespaces share, and the routers of an 11-link conduit learned of it 61 ms after the
command's start. Now a cut sets the limit of the link's queue to 0, which made that 36 ms, most of it the command's own start. It also gives a one-way cut its direction.
Cuts are not armed in such a lab: the routers would learn of them before the packets stop, which would flatter the gap.

## Measured

| Ring of 4 routers, tunnels of one head-end | 100 | 20,000 |
| --- | --- | --- |
| `tunnel apply`, without and with forwarders | 30 and 40 ms | 2.6 and 3.3 s |
| Median of 41 resizes, without and with | 3.9 and 6.9 ms | 12 and 11 ms |
| `GET /v1/forwarding`, first and later | 1.9 and 0.5 ms | 72 and 35 ms |
| From a forwarder's start to its acknowledgment | 28 ms | 605 ms |
| Gap of one tunnel in the cut of a link that carries all | 8 ms | 1.1 s |

On `pomona-60` with 4,000 tunnels, a drain lost none of 71,817 packets. Through 50 faults (cuts in three modes, kills with kept and empty disks, pauses, and stopped forwarders), none
of 409,370 packets was misdelivered. The lease of a stopped forwarder ended after 29.4 s.

**A conduit's cut misses 50 ms on these 4 cores:** three pings saw gaps of 65 to 127 ms, and with 20 pings, which alone fill the cores, 0.6 to 1.1 s. The cores are the limit that I could see. In
three cuts, the routers took 280 to 370 ms of CPU time (254 to 310 ms without forwarding), the switches 57 to 173 ms and the forwarders 18 to 55 ms. The p95 of restoration was
51 to 101 ms (23 to 41 ms without). More cores and `-O2` are untried. So is acknowledging only the versions that a Resv waits for, which would save a router one API call for each bundle of a restoration.

A later run had 16 cores, on a machine that was compiling. With 20 pings of 1,000 packets a second, the cut's gaps were 25 to 105 ms. They equal the restoration, whose last tunnel was up after 105 ms: the userspace
switches took ten times the CPU time of the routers, and a run without any loss had a gap of 81 ms. One earlier repair had lost 7 of 63,108 packets. Six more, with 176,000 packets, lost none. Two Resvs of a drain
did reach the timeout of 200 ms, after which a move may lose packets, so that is the likely cause.

`benchmarks/packets.py` repeats these measurements. At `-O2` on 16 cores of an overloaded machine, 20 resizes, a drain and its end, and a restart of every router lost none of 371,286 packets,
and 50 faults misdelivered none of 1,321,002. **The gap still misses 50 ms there.** Of six conduits, the three with up to 139 tunnels had gaps of 24 to 45 ms, and those with 320 to 1,250 had 54 to 133 ms.

| Part | Measured |
| --- | --- |
| The longest gap without any fault | 19 to 67 ms |
| CPU time without a fault | The switches 8 cores, mostly in their main loop. The routers 0.1, and the forwarders 0.01 |
| From the first to the last router that learns of a cut | 3 to 109 ms, which includes the scheduling of `lab cut` |
| From the first lost adjacency to the last change of a table | Within about 15 ms of the gap, so the forwarder and the switch's update add little |

A scheduler group for each router, like that of each switch, gained nothing: 59 to 70 ms for the large conduits, against 54 to 70 ms. An idle machine with 32 cores is untried.

### Who waits for a core

That conclusion was wrong, because a second cause hid the gain. A capture at the hosts dated each cut's last and first packet, beside the routers' events: `pomona-60`, 20 pings, 16 cores of a machine that was compiling.
The routers learned of a cut up to 69 ms after its packets had stopped, and within 8 and 30 ms in two cuts with only 3 pings. `lab cut` and the routers waited for cores behind the switches, which used 6 to 7 cores, and the routers 2.
A real switch shares no core with its router, and signals a loss at once. Each row lists the longest gap of each cut, in ms, for different conduits of 250 to 1,300 tunnels.

| `lab cut` | Routers | Switches | Gaps |
| --- | --- | --- | --- |
| Normal | One group of nice -15 | Groups of -15 | 43, 67, 72, 80, 80, 80, 84, 108, 110 |
| `SCHED_FIFO` | The same | The same | 67, 81, 88, 96 |
| `SCHED_FIFO` | `SCHED_RR` | The same | 22, 31, 37, 43 |
| Normal | One group of -15 | Groups of 0 | 33, 42, 48 |
| `SCHED_FIFO` | The same | Groups of 0 | 35, 47, 54 |
| Normal | One group of -20 | Groups of 0 | 30, 33, 62 |
| `SCHED_FIFO` | The same | Groups of 0 | 35, 36, 39 |
| **`SCHED_FIFO`** | **A group of -20 each, and for each forwarder** | Groups of -15 | **30, 36, 39, 41, 45, 47** |

Real-time routers are fastest, but a burst of requests would then starve the switches and the machine. Lighter switches would lose against every other lab. The chosen row lowers no weight.
With it, the resizes, the drain, the restart and 40 switches to standby paths lost none of 397,881 packets. With real-time routers, the pinged tunnels were up after 15 to 21 ms, and the forwarders and switches took 8 to 18 ms more.

The simulated switches catch a missing quarantine in 54 of 200 seeds (half have forwarders), equal ranges after a restart in 17, and an unpublished repair in only 1, because the tables are
audited after convergence. A scenario therefore covers the last. The fuzzers of OpenFlow messages and of prefixes found nothing in 3.6 and 11 million inputs.
