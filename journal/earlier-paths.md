# Tunnels return to their earlier paths

## Problem

While routers or links are missing, restorations, standby paths and moves take the bandwidth of the absent tunnels. Their new paths are no worse than the old ones, so no reoptimization returns them, and a tunnel displaces none of its own priority.
In a nearly full network, a tunnel then stays down although the earlier assignment of paths still fits ([bug](bugs/staggered_restart_leaves_tunnel_down_in_full_network.md)).

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Wait longer for the last path | Every real outage at a start lasts longer | No wait covers every gap |
| Link owners keep the bandwidth of absent tunnels | State on disk at each hop, and idle bandwidth during an outage | It refuses the repairs that need the bandwidth |
| Find a new packing | NP-hard, and no router knows all requests | No |
| The claiming tunnel preempts | A working tunnel goes down for one of the same priority | It breaks P3 |
| **A claim asks the tunnels on the link to return, make-before-break** | One more saved route for each LSP, and one kind of notice | Chosen |

Only the last was built. [The protocol](../docs/protocol/signaling.md#earlier-paths) has its rules. The earlier paths all fitted at one time, and each return leaves one LSP fewer off its earlier path, so the moves end.
A standby follows the same rules. It is the one LSP that can be released without an outage, so it also gives way if it has nowhere to go.

## Why tunnels still stayed down

`StaggeredRestart.OfAllRoutersRarelyLeavesATunnelDown` fills random networks of 5 to 10 routers until most requests are refused, stops all routers or half of them, and starts each within 10 s.
Half of the networks have one priority. The others have three, with protected tunnels and with victims that are already down.
The first guess was that the failures were cycles, in which displaced tunnels hold each other's earlier paths. A replay of the final state showed that for only 24 of 275. In 243, a tunnel that had been down *before* the restart had come up, and such a tunnel has no path to return to.

| Networks in which a tunnel stayed down | One priority, of 2,000 | Three priorities, of 2,000 |
| --- | --- | --- |
| Claims alone | 32 | 550 |
| Tunnels that were down wait while a router is unreachable, and no last path is detoured | 25 | 148 |
| A started tunnel also waits for the routers of its last path | 10 | 108 |
| A tunnel that was down may still take its own last path | 10 | 128 |
| And any path over a repaired link, and it may claim | 11 | 263 |
| Only the tunnels of a head-end that has started wait | 11 | 270 |
| The moves and requests of that head-end do not overtake them (chosen) | 9 | 282 |

Where all routers stop, the failures of 1,000 networks fell from 13 to 0 with one priority, and from 262 to 39 with three. Where half of them stop, they fell only from 19 to 9, and from 288 to 243.

- **Detours.** A transit router detoured the attempt on a last path that was full, and so made the search that the hold-down forbids.
- **The wait is 6 s after the last change.** On 2,000 networks, 90 failed with 6 s, 86 with 7.5 s and 85 with 10.5 s. A router may never return, and the tunnel, its standby 2 s later and their records must then fit into P4's 10 s. In the exploration seed 70628051, a database showed a return 3.6 s after the last change, so a return now renews only 4 s. Of the table's networks, 42 then fail where all routers stop, and still 252 where half of them do.
- **The wait first applied before the search.** The reason of a down tunnel then stayed stale, so it now applies to the path that the search has found.
- **Waiting at running head-ends failed.** A victim waited 6 s after its preemptor's head-end had died, and each exemption cost most of the gain. A waiting tunnel lost [a repaired link or freed bandwidth](bugs/request_takes_returned_link_from_held_restoration.md) to requests and moves, and missed [its claims](bugs/absence_hold_outlasts_claim_window.md).
  After a start, the waiting tunnel goes before the requests and moves of its own head-end. Those of other head-ends can overtake it, as they could while its head-end was down, and the wait prolongs that time.

## What remains

No rule can return every tunnel. A tunnel whose transit router stops must be rerouted within 2 s, and two of them can take each other's paths. Once a third one needs the rest of such a link, only a break before the make helps.
A swap by the routers was designed and not built. It needs a proof, across head-ends, that the released tunnel gets its earlier path, and it takes a working tunnel down without a fault or a higher priority, which both checkers report as a violation.
So only `apply BACKUP --return-to-paths` does that. With several priorities, a tunnel that was down can still come up after the wait, and others are victims: a reroute or a reoptimization has given a tunnel of a higher priority a path by preemption.

## Releasing a standby

An offer has two figures. The bandwidth of all displaced LSPs permits moves, which do no harm. The *assured* bandwidth counts only a standby that may be released, and an LSP whose own earlier path has room or assured offers.
The owner relays its sum to the claimants, and a standby is released only once that covers every full link of the down tunnel. Two tunnels that count on the same offer can still both be wrong, but one of them then fits.
