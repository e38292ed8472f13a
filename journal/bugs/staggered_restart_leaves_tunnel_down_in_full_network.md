# staggered_restart_leaves_tunnel_down_in_full_network
Status: open; `apply BACKUP --return-to-paths` brings the tunnels back, and is a step of the upgrade
- **Found by:** a tester (a model), in the upgrade from 0.2.1. [upgrade_leaves_tunnel_down_in_full_network](upgrade_leaves_tunnel_down_in_full_network.md) has those figures.
- **Trigger:** all routers of a nearly full network stop, and one head-end starts 6 s after the others. No old release is needed.
- **Symptom:** the late head-end's tunnel stays down for lack of bandwidth: in 3 of 3 runs of the script, and in 0 of 3 without the gap.
- **Cause:** a head-end waits at most 3 s for a tunnel's last path. It then reroutes the tunnel onto the bandwidth of an absent head-end's tunnel.
  The new path is no worse, so no reoptimization returns it, and a down tunnel displaces none of its own priority.
- **What did not show it:** stopping that head-end 4 s early, and starting all within 0.3 s. The other tunnel was rerouted in the 2 runs that checked, but both were up afterwards in all 9.
  We did not establish whether the rerouted path had not been saved, or lost the race for the link.
- **Fix:** none yet. Ideas, none of them built:
  - A down tunnel asks the tunnels on its saved path to return to their earlier paths, make-before-break. Each head-end must then also save the path from before a reroute.
    0.2.1 saves only one path, so this misses the reroutes of old routers.
  - A head-end does not reroute while a link on its last path has the alarm `incompatible_version`. That covers only the upgrade and its new routers, and keeps tunnels down for longer.
  - The upgrade stops every host before it starts any, and routers wait for their last paths until the operator ends the wait.
- **Test:** `tests/known_issues/scripts/staggered_restart_leaves_tunnel_down_in_full_network.py`, expected to fail.
