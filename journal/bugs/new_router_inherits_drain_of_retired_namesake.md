# new_router_inherits_drain_of_retired_namesake
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A router without tunnels has been dead for over `record_max_age_ms`, a neighbor restarts, and the router is retired. A later router of that name is drained for good, and `check` passes. `router erase-log` clears the drain.
- **Cause:** `DrainTable::update_former_neighbors` takes the retired generation from the dead router's record. Without that record it stores the new router's.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/new_router_inherits_drain_of_retired_namesake.py`.
