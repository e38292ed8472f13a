# neighbor_cannot_redial_restarted_router
Status: open; no fix was tried
- **Symptom:** A neighbor that dials a link has reloaded a wrong address for it. The connection works until `router restart` of the other end, and then the link stays down until that neighbor reloads the right address.
- **Cause:** Only the restarting router runs trial connections, so they test its own addresses. If it cannot reach a neighbor that dials it, they also miss a `tls_group` that only one of the two has reloaded.
- **Why it stays:** The neighbor would have to run a trial before it echoes the marker, which needs a new message and a new call to its host.
- **Test:** `tests/known_issues/scripts/neighbor_cannot_redial_restarted_router.py`, expected to fail.
