# own_pending_setups_count_twice
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While a batch waited for its Resvs, a request that fitted beside it got 409, or preempted.
- **Cause:** The head-end subtracted its unanswered Paths from figures that already counted them.
- **Fix:** After the owners' replies, a setup searches once more without that estimate, and admission decides. Cost: one more search, and at worst a refused Path, before a refusal or a preemption.
- **Test:** `OwnPendingSetup.DoesNotCountTwice` in `tests/scenarios/admission/competing_setups_test.cc`.
