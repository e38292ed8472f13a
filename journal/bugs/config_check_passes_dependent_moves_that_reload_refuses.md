# config_check_passes_dependent_moves_that_reload_refuses
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed the removal of a link, and the router refused it. Each of three tunnels needed bandwidth that the one before it freed elsewhere.
- **Cause:** The owner gave up after three requests within 1 s, although tunnels were still leaving. Freed bandwidth takes up to 1 s to be advertised.
- **Fix:** The owner keeps asking for 1.5 s after each tunnel that leaves. With 1 s, one of three runs still failed. Cost: such a refusal comes up to 2 s later. Measured again since the owner waits for up to 14 s while tunnels leave: a chain of 12 passes. A longer wait gives 503 and no refusal, and a repeat continues the chain.
- **Test:** `DependentMoves.PassIfEachNeedsWhatTheLastHasFreed` in tests/scenarios/steering/predictions_test.cc.
