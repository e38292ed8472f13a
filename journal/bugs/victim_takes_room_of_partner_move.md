# victim_takes_room_of_partner_move
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse request preempted a tunnel, and then got 503. A restoration could repeat that preemption without end.
- **Cause:** The partner moved after the preemption, when the victim had taken the partner's new route.
- **Fix:** The partner moves before a preemption. A request whose partner fails to move may try another route.
- **Test:** `PartnerMoves.PrecedeTheRestorationOfAVictim` in `tests/scenarios/admission/competing_setups_test.cc`.
