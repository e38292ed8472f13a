# standby_is_released_for_tunnel_that_cannot_fit
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A standby of 10 Mbit/s was released for a down tunnel that lacked 310. No release had this bug.
- **Cause:** Each head-end acted on a claim without knowing what the others could vacate. The first fix compared offers link by link, and counted LSPs that had nowhere to go.
- **Fix:** The head-ends send offers to the link's owner, which tells the claimant how much [is assured](../earlier-paths.md#releasing-a-standby). A standby is released only if that covers every full link of the path.
- **Test:** `ClaimedLink.KeepsAStandby*` and `ClaimedLink.IsLeftByTheStandbysOfTwoHeadEndsThatSufficeTogether`.
