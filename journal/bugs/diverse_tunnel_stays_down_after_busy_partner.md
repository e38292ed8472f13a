# diverse_tunnel_stays_down_after_busy_partner
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel stayed down because the partner that had to move was waiting for the refusal of a resize.
- **Cause:** A partner with a pending request counted as busy, and the end of that request woke nobody.
- **Fix:** A partner moves while its request has no LSP. A partner that was busy wakes the tunnel when its setup ends or its path changes.
- **Test:** `TrappedPartner.MovesAPartnerWhoseResizeWaitsForItsRefusal` in `tests/scenarios/steering/diverse_partner_test.cc`.
