# single_homed_router_skips_census
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router with one neighbor and two replicas started on an empty disk, with a file that named its former replicas. It was ready at once and had lost an acknowledged tunnel, although all routers ran.
- **Cause:** The [census](../single-replica-census.md) excuses one router without a record. Until the only link is up, that is the neighbor, so the router polled only itself.
- **Fix:** No router without a record is excused before the connect timeout. If the only neighbor stays unreachable beyond that, the [open case](former_replicas_outvote_unreachable_successors.md) of a cut vertex applies.
- **Cost:** A start on a lost disk takes that timeout if one unreachable router has no record.
- **Test:** `SingleNeighbor.CensusWaitsForTheOnlyLink`.
