# audit_demands_path_through_router_without_copy
Status: fixed
- **Found by:** fault exploration, seed 9000304.
- **Symptom:** The audit reported that a tunnel stays on a drained link although another path has room. That path ran through a router that had restarted on an empty disk, and lacked its replicas.
- **Cause:** Such a router counts as drained, and the audit knew only the drains that routers list.
- **Fix:** The audit takes no path through a router that is not ready and has lost its own copy. An old or damaged disk counts too, since it may hold no usable copy, and the status does not say whether it does.
- **Test:** `KnownSeeds.RouterWithoutACopyCountsAsDrained` in tests/scenarios/faults/exploration_test.cc.
