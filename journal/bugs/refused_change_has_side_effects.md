# refused_change_has_side_effects
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A refused reload left the tunnels that it had moved on their new paths. A refused `lab apply` that removed a router first took down its emptied links.
- **Cause:** No move was rolled back. `lab apply` had already been changed to empty all links before it removes any.
- **Fix:** A head-end remembers the paths that a tunnel has left for a reload, with the sum of their capacities. It returns the tunnel, or its standby, as soon as those paths have room, unless that sum has changed, the tunnel has moved again, or 17 s have passed. The owner refuses the return while its reload is pending. A restart hands the rollback over, and its cause reads `reoptimization`.
- **Rejected:** A reoptimization after each refusal. It returns no tunnel that gains under 1%, and moves unrelated ones. A message from the owner: it has no hop of a tunnel that has left, and a datagram can be lost.
- **Wrong first version:** Every moved tunnel tried once a second. The database does not show that an incoming link is closing, and those attempts kept a late head-end from finishing the reload's own moves (`LateMoves.LetTheFarEndRemoveALink`). So a head-end now tries only after a second without move requests, and one tunnel a second until one has returned.
  A tester, a model, then found `rollback_moves_tunnel_onto_congested_link` and `refused_reload_leaves_protected_tunnel_moved`. A rollback now takes only uncongested, stable links, like any optional move, and signals both paths together if each blocks the other's return.
- **Limit:** A tunnel stays moved if another one, or a load, has taken its room meanwhile.
- **Test:** `*RefusedReload*` in `tests/scenarios/steering/rollback_test.cc`, and `test_refused_removal_of_a_router_ends_no_adjacency`.
