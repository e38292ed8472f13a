# apply_moves_tunnel_before_its_saved_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` refused a row after a passing dry run.
- **Cause:** The same attempt put a saved tunnel's first write in an earlier wave than the change of its saved partner.
- **Fix:** That attempt is undone.
- **Test:** `ChangePlan.WritesNoSavedTunnelWithoutItsPartner` in tests/unit/cli/tunnel/change_plan_test.cc.
