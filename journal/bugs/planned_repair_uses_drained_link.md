# planned_repair_uses_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repair took a drained link although an undrained path was empty.
- **Cause:** A drain made no plan due, and the merge point did not check drains.
- **Fix:** As for `planned_repair_congests_link`.
- **Test:** `PlanChanges.ADrainAfterThePlanIsAvoided` in `tests/scenarios/restoration/plan_changes_test.cc`.
