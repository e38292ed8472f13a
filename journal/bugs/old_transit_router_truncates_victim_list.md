# old_transit_router_truncates_victim_list
Status: fixed
- **Found by:** a tester (a model), on `c8c9d28`.
- **Symptom:** In the chain a-b-c-d, b runs `85f90f3`. A request at a preempts 200 tunnels on cd. 201 with 14 victims, and no count of omitted ones, so the list looks complete.
- **Cause:** The Resv had only 256 bytes of names. The others travel in VictimLists, which an old router drops.
- **Fix:** A preempting Path has an optional flag that an old router drops too. Without it, the Resv names up to 2,048 victims, as in the previous release.
- **Test:** `SignalingTest.ResvNamesEveryVictimBehindARouterThatDropsVictimLists`.
