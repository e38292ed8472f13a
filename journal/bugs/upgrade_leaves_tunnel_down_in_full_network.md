# upgrade_leaves_tunnel_down_in_full_network
Status: open for the plain restart from 0.1.0, which stored no paths; the manual's steps keep them. Fixed for the upgrade from 0.2.1
- **Found by:** a tester (a model), on `85f90f3`.
- **Trigger:** under 0.1.0, two tunnels of 5G fill a short path of 10G, and one of 6G uses a long path of 6G. Restart all routers with the new program and unchanged files. Needs OLD_POMONA.
- **Symptom:** one 5G tunnel stays down for lack of bandwidth, and the gate of step 4 fails.
- **Cause:** 0.1.0 saved no paths, so src/core/tunnels/path_hint_store.cc `load_hint` finds none, and the head-end packs the tunnels anew. The old `export` has no paths either. `restart_of_all_routers_leaves_tunnels_down` has saved paths, so its fix does not cover this.
- **Fix:** Restoring in the order of the revisions was built. It passed the script, but failed once two descriptions had been edited, and it cannot order several head-ends, so it was dropped. The paths end with the old processes, and finding another packing that fits is bin packing. `docs/operations.md` now records the paths before the upgrade, and restores them if a tunnel stays down. That brought up all three tunnels of the script.
  - Comparing orders before signaling cannot be complete. Take a–b–c–z with 1 ms a link, a–b–x–z and a–y–c–z whose other links have 3 ms, all of 10G, and two
    equal tunnels of 10G and at most 8 ms from a to z. Added while b–c was drained, both stayed up under 0.1.0 after the undrain. Every order is the same:
    the first takes a–b–c–z, and blocks both other paths. On real processes one stayed down after the upgrade, and also after a plain restart of 0.1.0.
    Finding the packing again is the disjoint paths problem, which is NP-hard, and across head-ends no router knows all requests.
  - A start that reads recorded paths needs the same recording step as the manual's way, which brought both tunnels back on their old paths. It would save
    the `apply`, but not help the plain restart.
- **From 0.2.1:** the saved paths suffice only if the hosts restart together. With 16 routers on 4 hosts and about 135 tunnels in a full network, gaps of 0 and 0.3 s between the hosts left
  no tunnel down in 4 runs, and gaps of 1 to 6 s left 1 to 7 down in 9 of 12. The old routers see a partition, reroute, and save those paths, so no change of the new release can prevent that.
  So the upgrade ends with [`apply BACKUP --return-to-paths`](../restore-releases.md#returning-every-tunnel-for-an-upgrade), which returns every tunnel to its path.
  Its test is `test_return_to_paths_moves_tunnels_that_block_nothing` in tests/lab/test_backups.py.
  New routers that start before their neighbors reroute too: [staggered_restart_leaves_tunnel_down_in_full_network](staggered_restart_leaves_tunnel_down_in_full_network.md) shows that without an old release.
  Its waits and claims need saved paths, so they cannot help a start on the files of 0.1.0.
- **Test:** `tests/known_issues/scripts/upgrade_leaves_tunnel_down_in_full_network.py`, expected to fail.
