# shared_credit_counts_preemptible_partner_twice
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The preview of a request that could not fit answered 200, and the PUT moved the partner away and back before its 409.
- **Cause:** The fix of [shared_link_credits_refuse_diverse_resize](shared_link_credits_refuse_diverse_resize.md), never released, gave the sum of both reservations one priority. The part with the lower priority then counted as a credit and as preemptible.
- **Fix:** The credit states that part, which the search subtracts from the preemptible bandwidth.
- **Test:** `Preemption.PreemptiblePartnerOnASharedLinkCountsOnce` in `tests/scenarios/admission/preemption_test.cc`.
