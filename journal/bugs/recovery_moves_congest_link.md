# recovery_moves_congest_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two tunnels of different head-ends gave way to a claim at once, and together congested a link for good. No release had this bug.
- **Cause:** Only each head-end's database judged the congestion.
- **Fix:** The link's owner judges it, as for a reoptimization.
- **Test:** `ClaimedLink.IsNotLeftByTwoTunnelsThatTogetherCongestALink`.
