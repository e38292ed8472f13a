# exact_drain_all_clear_despite_race
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain --dry-run` gave an exact all-clear, but a nearer head-end took the room that the larger tunnel needed.
- **Cause:** A race was reported only if a tunnel lost in the one order that the model tried.
- **Fix:** Up to four competing setups are tried in every order. More are exact only if none takes a path from another, or if an SRLG's plan coordinates them. A prediction takes a few more searches for each affected tunnel.
- **Test:** `RacePredictions` and `RandomPredictions` in tests/scenarios/steering/predictions_test.cc.
