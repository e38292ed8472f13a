# config_check_misses_too_long_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed a delay that made the only path of a tunnel too long.
- **Cause:** It checked only the paths of tunnels with constraints.
- **Fix:** It checks every tunnel on a changed link.
- **Test:** `ChangePredictions.NameATunnelWithoutConstraintsWhosePathGetsTooLong` in tests/scenarios/steering/predictions_test.cc.
