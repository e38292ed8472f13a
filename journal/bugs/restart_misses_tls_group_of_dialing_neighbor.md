# restart_misses_tls_group_of_dialing_neighbor
Status: open if only the neighbor has reloaded another group. Fixed otherwise
- **Found by:** A model, on real processes.
- **Symptom:** Every router but one had reloaded a new `tls_group`. A neighbor of that router restarted, and their link stayed down.
- **Cause:** The restarting router could not dial that neighbor, so no [trial connection](restart_with_new_link_settings_isolates_router.md) reached it. Such a neighbor was excused unless the restart itself changed `tls_group`.
- **Fix:** It is excused only if the present connection was opened with the new group. Otherwise the message asks to restart the neighbor first, whose trial does reach the router.
- **Cost:** A router still cannot tell that only such a neighbor has reloaded another group.
- **Test:** `test_a_tls_group_that_no_trial_can_test_is_refused` fails without the fix. `tests/known_issues/scripts/restart_misses_tls_group_of_dialing_neighbor.py` shows the open case.
