# returning_link_ends_hold_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A down tunnel that a restore held down came up as soon as its link returned. No release had this bug.
- **Cause:** The hold-down of an unchanged down tunnel kept its earlier paths.
- **Fix:** Every hold-down clears them.
- **Test:** `ClaimedLink.DoesNotEndAHoldDownWhenItReturns`.
