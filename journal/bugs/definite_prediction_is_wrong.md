# definite_prediction_is_wrong
Status: fixed
- **Found by:** the seeded test `RandomPredictions`, in the simulator only.
- **Symptom:** A few in 1,000 `exact` cuts and drains, and all-clears of `config check`, were wrong. More often, `config check` named only some of the tunnels that went down.
- **Cause:** The predictions tried a few orders of setups that each took the best path at once, and lacked parts of the head-end.
  Cut 3911: a repair took another bypass than the predicted one. Cuts 5126 and 6378: a partner moves first and frees bandwidth. Drain 5110: a lower priority
  moved while two higher ones stayed, probably before their next attempt. The changes: congestion relief, reoptimizations or the order of two restorations let a down tunnel return and preempt.
  Later seeds showed that a primary may be repaired, that a head-end credits a released path, and that the removal of a link starts reoptimizations.
- **Fix:** All three predictions share one model of the head-end (`HeadEndModel`). `RandomSchedule` replaces the special rules for races: it repeats the setups with
  random timing, late releases, stale views, ties and other bypasses. This is a sample, not a proof; docs/performance.md has the measured error. A bound on
  every possible reservation was not built, because it cannot show that two tunnels fit on two detours in either order. Cost: a drain's dry run or
  `config check` takes up to a few seconds more.
- **Test:** `RandomPredictions`, now also with constraints, shared SRLGs, silent cuts, earlier drains, and added and removed links, in tests/scenarios/steering/predictions_test.cc.
