# config_check_ignores_preemption_by_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed a new link, over which a down tunnel returned and preempted another.
- **Cause:** Down tunnels were left out of the model.
- **Fix:** `predict_change` restores them before and after the moves, and after a reoptimization, and names their victims. It does not model congestion relief.
- **Test:** `ChangePredictions.NameTheVictimOfATunnelThatReturns` in tests/scenarios/steering/predictions_test.cc.
