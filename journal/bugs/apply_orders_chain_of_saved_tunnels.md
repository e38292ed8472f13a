# apply_orders_chain_of_saved_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused a row in a chain of three or more changed tunnels, which it had applied before.
- **Cause:** The first fix of apply_submits_row_before_partner_that_has_a_partner put each named tunnel in an earlier wave. In a chain, the tunnel that names it may have to change first.
- **Fix:** They share a wave, in which the head-end finds the order.
- **Test:** `ChangePlan.ChangesAChainOfSavedTunnelsInOneWave` in tests/unit/cli/tunnel/change_plan_test.cc.
