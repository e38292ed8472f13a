# config_check_passes_dependent_moves_that_reload_refuses
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed the removal of a link, and the router refused it. Each of three tunnels needed bandwidth that the one before it freed elsewhere.
- **Cause:** The owner gave up after three requests within 1 s, although tunnels were still leaving. Freed bandwidth takes up to 1 s to be advertised.
- **Fix:** The owner keeps asking for 1.5 s after each tunnel that leaves. With 1 s, one of three runs still failed. Cost: such a refusal comes up to 2 s later. A chain that lasts over 4 s can still be refused; the tunnels that have moved stay, so repeating the reload continues it.
- **Test:** `ChangePredictions.PassMovesThatEachNeedWhatTheLastHasFreed` in tests/scenarios/steering/predictions_test.cc.
