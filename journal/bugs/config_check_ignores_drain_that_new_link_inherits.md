# config_check_ignores_drain_that_new_link_inherits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed the replacement of a link, and `lab apply` rolled it back. The routers had saved the drain of an earlier, removed link, which covered the new one.
- **Cause:** The prediction matched the drains of links only by name.
- **Fix:** A new link counts as drained if both of its routers have saved the drain of a link that is gone.
- **Test:** `ChangePredictions.NameATunnelWhoseOnlyNewLinkInheritsTheDrainOfARemovedOne` in tests/scenarios/steering/predictions_test.cc.
