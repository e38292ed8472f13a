# plan_all_clear_with_unlisted_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With an inventory that lacked a transit router, `plan` gave an exact all-clear for a cut that took a tunnel down.
- **Cause:** Only the listed routers were compared with the answers, and the model left out each tunnel through another.
- **Fix:** `query_network_links` reports each neighbor that the inventory lacks as unanswered. `plan`, `drain`, `undrain`, `link` and `config check` use it. An incomplete prediction is not `exact`.
- **Test:** `test_predictions_name_a_transit_router_that_was_not_read` in tests/lab/test_incomplete_view.py.
