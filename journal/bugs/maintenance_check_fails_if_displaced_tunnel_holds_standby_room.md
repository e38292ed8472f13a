# maintenance_check_fails_if_displaced_tunnel_holds_standby_room
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The check before the undrain failed for good if a tunnel that the drain had displaced held the bandwidth of a missing standby path.
- **Cause:** The check asked only whether the standby would fit into the bandwidth that is free now.
- **Fix:** It also asks that for the bandwidth that is free once each tunnel has moved whose shorter path crosses a drained element, has room, and is neither unstable nor congested. Random maintenances on real processes showed that the first version, without that last condition, excused a standby that did not return. A tunnel that the undrain would not move excuses nothing, and neither does a standby that fits without a drained element now.
- **Limit:** The prediction is one pass, so it misses a tunnel that can return only after a later one has. The check then fails, as before.
- **Test:** `test_check_counts_the_return_of_a_displaced_tunnel` in tests/lab/test_standby_tools.py, which compares each verdict with the real undrain.
