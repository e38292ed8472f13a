# neighbor_cannot_redial_restarted_router
Status: fixed
- **Symptom:** A neighbor that dials a link has reloaded a wrong address for it. The connection works until `router restart` of the other end, and then the link stays down until that neighbor reloads the right address.
- **Cause:** Only the restarting router runs trial connections, so they test its own addresses. If it cannot reach a neighbor that dials it, they also miss a `tls_group` that only one of the two has reloaded.
- **Fix:** The restarting router keeps its listener, so after a marker the neighbor first dials the address of the old connection. Other connections use only the configured address, so that a moved router's old process is never preferred.
  The missed `tls_group` remains a [limit](../../docs/protocol/restart.md#limits).
- **Test:** `test_a_neighbor_that_has_reloaded_a_wrong_address_reconnects`.
