# planned_repair_congests_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repair followed a plan that was older than a load, and left a link at 140%.
- **Cause:** A load made no plan due, a recomputed plan kept its bypass, the merge point checked only failures, and a narrow search window accepted congestion.
- **Fix:** All four now see congestion. A plan's entry says whether the planner knew of it (two optional fields), so a last resort is still followed; such a plan is computed again when a load falls. In the second before the new plan, two merge points do not see each other's repairs on a loaded link.
- **Test:** `PlanChanges.ALoadAfterThePlanIsAvoided`, `TunnelsThatCongestTogetherAreSplit`, `ALastResortIsFollowedUntilThereIsABetterRoute` and `ASearchWidensItsWindowToAvoidCongestion` in `tests/scenarios/restoration/plan_changes_test.cc`.
