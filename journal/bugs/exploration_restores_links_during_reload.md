# exploration_restores_links_during_reload
Status: fixed
- **Found by:** `pomona sim explore`, seeds 4007807 and 4047112.
- **Symptom:** P4: every database gives a link another metric than the topology has.
- **Cause:** The exploration was wrong, and the routers were right. It changes metrics by reloads, and restores the links 5 s after the last disturbance, since the checker compares with the topology. A reload may last [14 s](../../docs/protocol/paths-and-admission.md) while tunnels keep leaving. In both traces such a reload was still running (5.02 and 8.6 s), the restoring one got `not_ready: an earlier reload is still moving tunnels`, and the exploration ignored that reply. The databases had the metric of the last accepted reload: 44 and 29.
- **Fix:** The exploration waits for running reloads before it restores the links. One that lasts another 14 s is a violation. The checker is unchanged, and so is every seed without such a reload.
- **Test:** `Exploration.LinksAreRestoredAfterALongReload` in tests/scenarios/faults/exploration_test.cc.
