# claim_takes_standby_of_higher_priority
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A down tunnel of priority 7 cost one of priority 0 its standby path for good. No release had this bug.
- **Cause:** The active LSP returned to an earlier path that shared a risk with the standby, which was then released.
- **Fix:** Such a move needs room on another earlier path for the standby, or else the right to release that standby.
- **Test:** `ClaimedLink.IsNotLeftAtTheCostOfAStandbyOfAHigherPriority`.
