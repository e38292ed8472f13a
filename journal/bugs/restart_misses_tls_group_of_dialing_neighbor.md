# restart_misses_tls_group_of_dialing_neighbor
Status: open
- **Symptom:** Every router but one has reloaded a new `tls_group`. A neighbor of that router restarts, and their link stays down. `router restart` exits with 1 and names the link, but only afterward.
- **Cause:** The restarting router cannot dial that neighbor, so no [trial connection](restart_with_new_link_settings_isolates_router.md) reaches it. An unreachable dialer is refused only if the restart itself changes `tls_group`, and here the reload has already changed it.
- **Untried:** Comparing the new group with the one that the present connection negotiated. That would also refuse the restart after a reload of every router.
- **Test:** `tests/known_issues/scripts/restart_misses_tls_group_of_dialing_neighbor.py`.
