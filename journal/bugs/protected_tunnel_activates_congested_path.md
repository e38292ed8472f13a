# protected_tunnel_activates_congested_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The traffic of a protected tunnel took a congested or an unstable link, or stayed on a long path beside a shorter stable one.
- **Cause:** The two paths were ordered without regard to congestion. The standby's credit admits its links for the active path too, and only a reoptimization checked for unstable ones, by rejecting the one pair that it had found.
- **Fix:** The order is drained, congested, metric. Every optional move searches a pair whose active path avoids the unstable and the congested links of the standby.
- **Test:** `KeepsItsTrafficOffACongestedLink` in tests/scenarios/admission/protected_requests_test.cc, and `ReturnsToAStablePathBesideAShorterUnstableStandby` and `CongestionReliefMakesNoUnstableLinkActive` in tests/scenarios/restoration/standby_test.cc.
- **Also covers:** `congestion_relief_activates_unstable_link`, `unstable_standby_blocks_return_to_stable_path`.
