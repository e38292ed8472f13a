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

## What remains

Displaced tunnels that are up can hold each other's earlier paths. Such a cycle needs a break before the make, which only `apply BACKUP --return-to-paths` does. A tunnel first tries any path without claimed links, which ends some cycles.

We restarted all routers of random, very full networks of 5 to 10 routers in the simulator, with random gaps. A tunnel stayed down in 68 of 1,000 networks. We did not measure 0.3.0 on them, and traced only a few of the 68.
It was 52 while a standby on its own earlier path could be released too. That also took standby paths for tunnels that had been down for long, so it was dropped.

The offers are compared link by link, and include LSPs that turn out to have nowhere to go. So a claim can still move a tunnel, or release a standby, in vain.
