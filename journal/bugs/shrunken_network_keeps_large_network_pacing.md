# shrunken_network_keeps_large_network_pacing
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A network that had once listed over 1,000 routers advertised bandwidth after up to 5 s, until all routers stopped at once.
- **Cause:** Each restarted router adopted its neighbors' count of routers, and offered it again.
- **Fix:** An offer counts only until the database is loaded. A router's own count still includes the names that its graph has held, so the faster pacing returns with its next restart. The start of a large network was not measured again.
- **Test:** `LargeNetwork.RestartedRouterKeepsNoSizeThatANeighborHasOffered`.
