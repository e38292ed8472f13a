# tunnel_moves_onto_link_after_its_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After `drain link --wait` had succeeded, a tunnel that was stuck on another drain moved onto that link.
- **Cause:** A drain move took any path with fewer drained elements.
- **Fix:** It enters no drained link or router that the tunnel is not on already.
- **Test:** `Scenario.DrainMoveEntersNoOtherDrainedLink` in `tests/scenarios/admission/competing_setups_test.cc`.
