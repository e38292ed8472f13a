# standby_is_released_for_tunnel_that_cannot_fit
Status: open if the offers cover one full link of the path and not another, or include an LSP that cannot move. Fixed otherwise
- **Found by:** a tester, a model.
- **Symptom:** A standby of 10 Mbit/s was released for a down tunnel that lacked 310. No release had this bug.
- **Cause:** Each head-end acted on a claim without knowing what the others could vacate.
- **Fix:** The head-ends send offers to the link's owner, and act only if those cover what the link lacks.
- **Test:** `ClaimedLink.KeepsAStandbyWhoseBandwidthCannotSuffice` and `ClaimedLink.IsLeftByTheStandbysOfTwoHeadEndsThatSufficeTogether`.
