# staggered_restart_leaves_tunnel_down_in_full_network
Status: open if rerouted tunnels hold each other's earlier paths: a tunnel stayed down in 68 of 1,000 very full simulated networks. Fixed otherwise
- **Found by:** a tester (a model), in the upgrade from 0.2.1. [upgrade_leaves_tunnel_down_in_full_network](upgrade_leaves_tunnel_down_in_full_network.md) has those figures.
- **Symptom:** All routers of a nearly full network stopped, and one head-end started 6 s after the others. Its tunnel stayed down for lack of bandwidth.
- **Cause:** A head-end waits at most 3 s for a tunnel's last path. It then reroutes the tunnel onto the bandwidth of an absent head-end's tunnel. The new path is no worse, so no reoptimization returned it, and a down tunnel displaces none of its own priority.
- **Fix:** The down tunnel claims its path, and the tunnels on it return to [their earlier paths](../earlier-paths.md). Tunnels that hold each other's earlier paths cannot, and routers of 0.3.0 or older save none. `apply BACKUP --return-to-paths` brings those back.
- **Test:** `EarlierPath.TunnelLeavesThePathOfALateHeadEnd`. `tests/known_issues/scripts/staggered_restart_leaves_tunnel_down_in_full_network.py` shows the open case.
