# exact_prediction_ignores_load
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `plan` and `drain --dry-run` gave an exact all-clear, but a tunnel stayed down, since another had steered around a load.
- **Cause:** The model had no loads.
- **Fix:** It has each link's reported load.
- **Test:** `Predictions.DrainSteersAroundALoad` in tests/scenarios/steering/predictions_test.cc.
