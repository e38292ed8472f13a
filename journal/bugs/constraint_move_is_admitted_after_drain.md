# constraint_move_is_admitted_after_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A move for a constraint used a link for 1.2 s after `drain --wait` had returned 0 for it, beside a free one. `85f90f3` does the same.
- **Cause:** Such a move may use a drained link as a last resort, so owners admitted it on any.
- **Fix:** Owners refuse it on a drain that its head-end does not know, except for its seventh attempt. The link stays a last resort. The cost: one round trip. A restoration is still admitted, since its tunnel is down, and then moves.
- **Test:** `DrainDuringAMove.IsALastResortForAConstraint` in `tests/scenarios/steering/drain_admission_test.cc`.
