# rival_takes_room_of_displaced_partner
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** A diverse request moved its partner, and then got 503.
- **Cause:** While it queried the owners before its preemption, another request of its head-end took the released bandwidth.
- **Fix:** Such requests, unless of a higher priority, wait for it. A restoration or another head-end can still come first.
- **Test:** `PartnerMoves.LeaveTheirRoomToTheRequestWhileItQueriesTheOwners` in `tests/scenarios/admission/competing_setups_test.cc`.
