# recabled_router_loses_its_drain
Status: fixed
- **Found by:** a tester (a model), as a lead.
- **Symptom:** A dead, drained router whose links were removed and added again returned undrained, if it was the newest router and its neighbors had restarted.
- **Cause:** Without a record of that router, the neighbors saved a lower generation than its own, and then took it for a new router.
- **Fix:** A neighbor saves the router's own generation with the drain as soon as it knows it. It also [saves it before any drain](new_router_inherits_drain_of_retired_namesake.md).
- **Test:** `DrainOfDeadRouter.StaysIfItsRecordHadExpiredBeforeTheDrain` and `StaysIfNoNeighborKnewItsGeneration` in tests/scenarios/steering/retired_router_drain_test.cc.
