# freed_room_for_partner_wakes_no_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse tunnel stayed down after a deletion had made room for its partner to move.
- **Cause:** The filter that wakes blocked setups did not count the partner's bandwidth.
- **Fix:** A tunnel with a partner searches whenever bandwidth is freed and its tail-end is reachable.
- **Test:** `PartnerMoves.StartOnceBandwidthIsFreedForThem` in `tests/scenarios/admission/competing_setups_test.cc`.
