# path_overtakes_teardown_of_partner
Status: fixed
- **Found by:** a comparison of predictions with the simulator, by a model.
- **Symptom:** A tunnel that broke a constraint went down briefly although its partner had made room for it.
- **Cause:** Its search and its Path reached a link before the partner's teardown did.
- **Fix:** It is credited with the partner's bandwidth, and repeats a Path that was refused before the teardown could arrive.
- **Test:** `PartnerMoves.TakeNoTunnelDownWhosePathOvertakesTheTeardown` in `tests/scenarios/admission/competing_setups_test.cc`.
