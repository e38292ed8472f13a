# standby_recovery_moves_traffic_onto_congested_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A claim for an earlier path moved a working tunnel back onto a congested or an unstable link, where it stayed. No release had this bug.
- **Cause:** The return compared only the reservations.
- **Fix:** No LSP returns to, or leaves a claimed link for, a link that is unstable or would be congested.
- **Test:** `EarlierPath.ThatIsCongestedGetsNoTunnelBack` and `ClaimedLink.IsNotLeftForAnUnstableLink`.
- **Also covers:** `futile_recovery_moves_tunnel_onto_unstable_link`.
