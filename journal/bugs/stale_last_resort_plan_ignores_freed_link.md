# stale_last_resort_plan_ignores_freed_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repair congested a link, or used a drained one, beside a link that a deletion had emptied.
- **Cause:** A plan with a last resort was computed again only when a drain ended or a load fell.
- **Fix:** It is also computed again when any link gains room for a tunnel that has a last resort.
- **Test:** `PlanChanges.ALastResortEndsWhenAnotherRouteIsFreed` in tests/scenarios/restoration/plan_changes_test.cc.
