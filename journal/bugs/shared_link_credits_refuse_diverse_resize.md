# shared_link_credits_refuse_diverse_resize
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that added `diverse_from` and grew got 409 if both tunnels shared a link, although it fitted once the partner had moved.
- **Cause:** The partner's bandwidth was one more credit of the tunnel, and only the largest credit of a link counts.
- **Fix:** On a shared link the credit is the sum of both reservations.
- **Test:** `LeavingPartner.GrowthFitsIntoTheOwnReservationAndThatOfThePartnerThatLeaves` in `tests/scenarios/steering/diverse_partner_test.cc`.
