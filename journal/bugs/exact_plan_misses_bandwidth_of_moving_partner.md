# exact_plan_misses_bandwidth_of_moving_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An `exact` plan listed a diverse tunnel as down that its head-end restored.
- **Cause:** The model lacked the head-end's search in which the partner moves first.
- **Fix:** `HeadEndModel::move_partner` has each stage of the head-end.
- **Test:** `KnownSeedPredictions.AreRight` (5126, 6378) in tests/scenarios/steering/predictions_test.cc.
