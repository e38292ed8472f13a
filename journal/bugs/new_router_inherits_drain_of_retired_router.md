# new_router_inherits_drain_of_retired_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A new router under the name of one that was retired while dead started drained.
- **Cause:** The neighbors keep the drain of a dead router by name, whatever its generation.
- **Fix:** Topology records carry the generation, in an optional field. Once a neighbor has no link to the router, it saves the highest generation that it knows with the drain, and clears the drain when that name appears with a higher one. Clearing it with the last link was rejected: a router that is only recabled must return drained. Until the name returns, `drain list` still shows the drain.
- **Test:** `DrainOfDeadRouter.*` in tests/scenarios/steering/retired_router_drain_test.cc.
