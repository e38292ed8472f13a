# flapping_links_postpone_congestion_relief
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Unrelated links that returned once a second delayed the relief of a congested link by 14 s.
- **Cause:** Each returning link postponed the round by another 1.5 s.
- **Fix:** They postpone it by at most 3 s, like restorations.
- **Test:** `CongestionControlTest.ReturningLinksPostponeARoundByAtMostThreeSeconds` in `tests/unit/core/congestion/congestion_control_test.cc`.
