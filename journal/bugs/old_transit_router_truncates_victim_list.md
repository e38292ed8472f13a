# old_transit_router_truncates_victim_list
Status: open; no fix was tried yet
- **Found by:** the tester `verdicts` (a model), on `c8c9d28`.
- **Trigger:** in the chain a-b-c-d, b runs `85f90f3`. A request at a preempts 200 tunnels on cd.
- **Symptom:** 201 with 14 victims, and no count of omitted ones, so the list looks complete.
- **Cause:** the Resv now has only 256 bytes of names (Signaling::finish_claim, src/core/signaling/signaling_preemption.cc). The others travel in VictimList, and their number in Resv.victim_count. An old router forwards neither. By the source, an old head-end loses them too; that was not run.
- **Test:** `tests/known_issues/scripts/old_transit_router_truncates_victim_list.py`, expected to fail.
