# config_check_ignores_order_of_reloads
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed a change that kept a tunnel down between the reloads of two hosts.
- **Cause:** Every link got its new values at once.
- **Fix:** The prediction starts from the present links, and reloads the routers in two random groups. The command says if the order matters.
- **Test:** `ChangePredictions.NameATunnelThatIsDownBetweenTwoReloads` in tests/scenarios/steering/predictions_test.cc.
