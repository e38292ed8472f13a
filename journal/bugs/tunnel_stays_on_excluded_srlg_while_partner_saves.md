# tunnel_stays_on_excluded_srlg_while_partner_saves
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel without any permitted path read up on an excluded SRLG for half of the request timeout, while a write to its partner waited for the quorum.
- **Cause:** The fix of [resize_of_partner_takes_diverse_tunnel_down](resize_of_partner_takes_diverse_tunnel_down.md), never released, waited for every busy partner.
- **Fix:** It waits only if a path would meet its constraints without partners and reservations, and for at most 3 s.
- **Test:** `LongLinks.TunnelWithoutAnyPermittedPathDoesNotWaitForItsPartner` in `tests/scenarios/admission/stale_database_test.cc`.
