# staggered_restart_leaves_tunnel_down_in_full_network
Status: open if routers start over 4 to 6 s apart, or if only some routers stop. Of 2,000 very full simulated networks, 42 lose a tunnel if all routers stop (275 before the waits below), and 252 if half of them do (307 before)
- **Found by:** a tester (a model), in the upgrade from 0.2.1. [upgrade_leaves_tunnel_down_in_full_network](upgrade_leaves_tunnel_down_in_full_network.md) has those figures.
- **Symptom:** All routers of a nearly full network stopped, and one head-end started 6 s after the others. Its tunnel stayed down for lack of bandwidth.
- **Cause:** The bandwidth of an absent router's tunnels reads as free. Rerouted tunnels took it, and so did tunnels that had been down before. No reoptimization returned them, and a down tunnel displaces none of its own priority.
- **Fix:** The down tunnel claims its path, and the tunnels on it return to [their earlier paths](../earlier-paths.md). After a start, a tunnel waits for the unreachable routers of its last path, and one that was down before for all. No attempt on a last path is detoured.
  Tunnels that hold each other's earlier paths cannot return without an outage, and routers of 0.3.0 or older save none. `apply BACKUP --return-to-paths` brings those back.
- **Cost:** If the router stays down, those tunnels come up 6 s after the start or 4 s after the last return, and not after 1.25 s. Other head-ends can take their room meanwhile.
- **Test:** `EarlierPath.*`, `DownTunnel.*` and `StaggeredRestart.OfAllRoutersRarelyLeavesATunnelDown`. `tests/known_issues/scripts/staggered_restart_leaves_tunnel_down_in_full_network.py` shows the open case.
