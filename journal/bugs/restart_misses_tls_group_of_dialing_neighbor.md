# restart_misses_tls_group_of_dialing_neighbor
Status: fixed
- **Found by:** A model, on real processes.
- **Symptom:** Only one end of a link had reloaded a new `tls_group`. The end that accepts the connection restarted, and the link stayed down.
- **Cause:** The restarting router could not dial that neighbor, so no [trial connection](restart_with_new_link_settings_isolates_router.md) reached it.
- **Fix:** If the restarting router has the new group, the neighbor is excused only if their present connection was opened with it. If the neighbor has it, that neighbor also offers the group of its last connection when it dials.
  That covers replica sessions too, and any other reconnection in the middle of a rollout.
- **Cost:** A dialer keeps using the previous group until its peer has reloaded, with one more round trip. A dialer of 0.3.0 lacks the fix.
- **Test:** `test_a_tls_group_that_no_trial_can_test_is_refused`, `test_a_neighbor_that_only_dials_resumes_although_it_has_reloaded_another_tls_group` and `TransportPair.DialerReconnectsWithThePreviousGroupUntilItsPeerHasTheNewOne`.
