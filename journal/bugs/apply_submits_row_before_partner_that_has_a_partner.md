# apply_submits_row_before_partner_that_has_a_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused a row after a passing dry run. It had sent the row before the changed tunnel that it newly names.
- **Cause:** To avoid cycles, a row never waited for a saved tunnel that has a `diverse_from` itself.
- **Fix:** The two share a wave. Making the row wait broke chains: see apply_orders_chain_of_saved_tunnels. The other tunnel of a saved pair inherits the priority too.
- **Test:** `ChangePlan.ChangesAPairInOneWaveWithItsNewPartner` in tests/unit/cli/tunnel/change_plan_test.cc.
