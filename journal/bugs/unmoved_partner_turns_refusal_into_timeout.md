# unmoved_partner_turns_refusal_into_timeout
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** A diverse request without a path got 503, "the path was lost while the partner moved out of its way".
- **Cause:** The partner's move had failed. It counted as displaced because its own request later took the same route.
- **Fix:** A partner counts as displaced only if that move succeeded. If it did, and other setups then take both the request's room and the partner's way back, the answer is still 503.
- **Test:** `PartnerMoves.ForAnotherCauseDoNotPreventARefusal` in `tests/scenarios/admission/competing_setups_test.cc`.
