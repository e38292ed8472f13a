# Verifying the switch

**Problem.** The forwarder assumed that the switch held what it had sent, and the router assumed that a silent forwarder was idle. Testers showed stale flows after a routine reload of
Open vSwitch, a deleted prefix that misdelivered for good, a lease that a stall extended, and a dead forwarder beside 100% availability.

All figures are of Open vSwitch 3.1.0 and an `-O1` build, on 4 cores of a busy machine.

## How the forwarder learns what the switch holds

| Option | Outcome |
| --- | --- |
| Read all flows at each lease | Not built. It runs in the thread that forwards the packets, every 5 s, and a wrong flow lasts until then |
| A checksum in the cookies, with aggregate statistics | Not built. `mod-flows` keeps the cookie, and the statistics visit every flow |
| `OFPFF_SEND_FLOW_REM` on every flow | Not built. It shows neither additions nor modifications |
| Flow counts alone | Not built. A restored set can have the same size |
| **A flow monitor, and the counts as a second witness** | Chosen. The cost follows the changes, and a correction takes one round trip. It needs a switch with the monitors of OpenFlow 1.4 |

The manual page of `ovs-ofctl` still says that monitors exist only in OpenFlow 1.0, so a probe spoke to the switch directly. With `connmgr.c` and `ofproto.c`, it showed:

- The connection's own bundle is one abbreviated update, before the commit's reply. So one connection gives a total order of all changes.
- A flush by `set-fail-mode`, and an expiry, are reported as removals.
- The switch orders match fields differently and omits full masks, so matches are decoded. It returns the forwarder's instructions byte for byte, so those are only compared. A false difference would cost one write.
- Beyond 128 KiB of unsent updates, the switch pauses the monitor, and omits the removal of flows that were added meanwhile. The forwarder then connects again.
- A refused flow's error has that flow's transaction ID, which gives the size at which the table was full.

A forwarder that deletes foreign flows also deletes that of `lab ping`, which therefore has a cookie of its own and a timeout.

## The lease

My first guess was that a barrier before the commit only narrows the window in which a stall extends the lease, and that a second flow would have to activate the first. The probe refuted that:
a flow with a timeout of 5 s, committed 3 s after it had joined its bundle, expired 2.0 s after the commit, also when it replaced another. So the answer to a request behind the flow bounds its end.
That request is the one for the flow counts.

## Bundles

A switch with the userspace datapath forwards nothing during a commit. `benchmarks/large_drain.py` drains 20,000 tunnels beside two that stay:

| | Longest gap in a drain and in its end | Lost packets |
| --- | --- | --- |
| 0.3.0 (`-O2`), one run | 3,310 and 7,862 ms | 14,400 |
| No cookie mask, and bundles of 500, five runs | 11 to 28 ms. Without a change, 14 and 25 ms | 0 |

With 12,000 tunnels and the whole lab on 2 of those cores, one run had a gap of 74 ms, and no loss. The two changes were not measured separately. Prefix flows stay in one bundle with the tunnel flows, because a part of them can send packets into a shorter prefix's tunnel.
A tunnel without a path now keeps its prefix flows and loses only its tunnel flow, so that a cut makes no such bundle.

## What a dead forwarder does to its tunnels

| Option | Outcome |
| --- | --- |
| The router withholds evidence, so its tunnels read down | Not built. A forwarder would then steer the routing, which would replace the paths through the same router again and again |
| The router drains itself | Not built. It helps neither end of a tunnel, and an upgrade of all forwarders would move the whole network |
| An outage from the end of the lease | Not built. A missing port or a full table hits only some tunnels, and a stalled switch stops before its lease does |
| **An alert, and unknown time from the last verification** | Chosen |

Only the switch's router knows of the gap, and only the head-end keeps records, so the topology record carries the latest gap. It is noticed up to 15 s after its start, when a tunnel may have left,
so a head-end with a forwarding table keeps the routes of the last 30 s. A report is a call of its own, since 0.3.0 refuses unknown fields in an acknowledgment.
