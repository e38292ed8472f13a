# upgrade_leaves_tunnel_down_in_full_network
Status: open; no fix was tried yet
- **Found by:** the tester `operator` (a model), on `85f90f3`.
- **Trigger:** under 0.1.0, two tunnels of 5G fill a short path of 10G, and one of 6G uses a long path of 6G. Restart all routers with the new program and unchanged files. Needs OLD_POMONA.
- **Symptom:** one 5G tunnel stays down for lack of bandwidth, and the gate of step 4 fails.
- **Cause:** 0.1.0 saved no paths, so src/core/tunnels/path_hint_store.cc `load_hint` finds none, and the head-end packs the tunnels anew. The old `export` has no paths either, and the procedure has no step that records them, and no warning. `restart_of_all_routers_leaves_tunnels_down` has saved paths, so its fix does not cover this.
- **Test:** `tests/known_issues/scripts/upgrade_leaves_tunnel_down_in_full_network.py`, expected to fail.
