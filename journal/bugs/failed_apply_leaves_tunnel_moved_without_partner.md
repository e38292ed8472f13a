# failed_apply_leaves_tunnel_moved_without_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a refusal, `apply` left a saved tunnel moved and without its `diverse_from`.
- **Cause:** The attempt at apply_refuses_new_backup_of_mutual_pair first wrote the tunnel without its partner, and writing its saved values back could fail.
- **Fix:** That attempt is undone.
- **Test:** `ChangePlan.WritesNoSavedTunnelWithoutItsPartner` in tests/unit/cli/tunnel/change_plan_test.cc.
