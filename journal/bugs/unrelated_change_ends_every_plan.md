# unrelated_change_ends_every_plan
Status: fixed
- **Found by:** a model's review of the code.
- **Symptom:** After a new metric on any link, a cut used no plan until the planners had run again, which late routers never do.
- **Cause:** A plan was valid for one structure version of the whole graph.
- **Fix:** An entry ends only with a change of its own links. See [hop-states](../hop-states.md#edge-references).
- **Test:** `PlanChanges.AChangeOfAnotherLinkKeepsThePlan`, and the `RestorationTest.Entry*` cases.
