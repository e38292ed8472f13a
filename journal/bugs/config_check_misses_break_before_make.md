# config_check_misses_break_before_make
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed a change that took two tunnels down briefly.
- **Cause:** It predicted a restoration, which may preempt, and looked only at the final state. The routers try a plain move first.
- **Fix:** It predicts the moves, and names each tunnel whose move fails or that is preempted.
- **Test:** `ChangePredictions.NameTunnelsThatAreDownOnlyBriefly` in tests/scenarios/steering/predictions_test.cc.
