# unready_leaf_router_turns_refusals_into_timeouts
Status: open; no fix was tried yet
- **Found by:** the tester `verdicts` (a model), on `72f6770`.
- **Trigger:** in the chain a-b-c-d-e-z, the leaf z starts on an empty disk and cannot reach its replicas. a gets requests to c with `max_hops` 1, or with a `diverse_from` that no path meets.
- **Symptom:** 503 `not_ready` after 5 s, "the path needs router z, which has no copy of its request log and may be drained". No path from a to c can contain z.
- **Cause:** under a bound, explicit hops or diversity, add_detour_obstacles (src/core/paths/obstacles.cc) lists the 32 nearest rejected edges of the whole network, whether or not a simple path within the bound could use them. e->z is rejected as drained, so list_unconfirmed_obstacles (src/core/tunnels/obstacle_check.cc) needs the digest of z, which stays kUnknownDrainsDigest. So one such router can block these refusals at every head-end.
- **Test:** `tests/known_issues/scripts/unready_leaf_router_turns_refusals_into_timeouts.py`, expected to fail.
