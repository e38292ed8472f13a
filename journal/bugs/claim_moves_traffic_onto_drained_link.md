# claim_moves_traffic_onto_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that gave way to a claim moved its traffic onto a drained link, and could not leave it again. No release had this bug.
- **Cause:** Its query admits the drained links of both of its paths, and only the standby crossed that link.
- **Fix:** An earlier path with a drained link that the active path lacks is no target of such a move.
- **Test:** `ClaimedLink.IsNotLeftForADrainedLinkOfTheStandby`.
