# srlg_change_takes_down_trapped_diverse_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload that merged two risks took a diverse tunnel down, although its partner could move.
- **Cause:** No move could move a partner.
- **Fix:** The move of a tunnel that breaks a constraint can. Of two partners, only the one that names the other starts it.
- **Test:** `MergedRisks.MoveThePartnerOfATunnelThatFitsNowhereElse` in `tests/scenarios/steering/diverse_partner_test.cc`.
