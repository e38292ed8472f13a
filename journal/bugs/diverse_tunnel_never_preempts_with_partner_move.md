# diverse_tunnel_never_preempts_with_partner_move
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel of priority 0 stayed down with `diversity`, although it could preempt once its partner had moved.
- **Cause:** A selection either moved the partner or preempted.
- **Fix:** A last stage does both. The partner still moves onto free bandwidth only.
- **Test:** `TrappedPartner.RestorationPreemptsAndMovesItsPartner` in `tests/scenarios/steering/diverse_partner_test.cc`.
