# diverse_request_refused_on_half_full_links
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse request was refused if it needed bandwidth that the move of its partner would release.
- **Cause:** A partner moved only after the path of the request was reserved.
- **Fix:** If no such pair exists, the partner moves first, once the owners have confirmed the room. If a rival then takes it, the partner moves back before the 409. Cost: if it cannot move back, the answer is 503.
- **Test:** `TrappedPartner.MovesFirstIfTheRequestNeedsItsBandwidth` and `TrappedPartner.MovesBackIfARivalTakesTheRoom` in `tests/scenarios/steering/diverse_partner_test.cc`.
