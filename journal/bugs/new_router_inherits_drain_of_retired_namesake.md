# new_router_inherits_drain_of_retired_namesake
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router without tunnels has been dead for over `record_max_age_ms`, a neighbor restarts, and the router is retired. A later router of that name is drained for good, and `check` passes. `router erase-log` clears the drain.
- **Cause:** `DrainTable::update_former_neighbors` takes the retired generation from the dead router's record. Without that record it stores the new router's.
- **Fix:** A router saves each neighbor's generation as soon as it sees it: in its log, or on its own disk if it is 0. The drain of a router whose generation it has [never seen](unseen_router_loses_its_drain.md) stays.
- **Test:** `DrainOfDeadRouter.EndsAlsoIfItsRecordHadExpiredBeforeTheDrain`, and its opposite `StaysIfItsRecordHadExpiredBeforeTheDrain`.
