# drain_move_is_admitted_after_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain --wait` returned 0 for an empty link while the move off another drain was on its way there. The tunnel then stayed on that link. `85f90f3` does the same.
- **Cause:** A drain move may keep drained elements that it already uses, so its Path let the owners admit it on any.
- **Fix:** Its Path lists those elements, and is refused on every other drained one.
- **Test:** `DrainAdmission.OwnerRefusesAMoveOffAnotherDrain` in `tests/scenarios/steering/drain_admission_test.cc`.
