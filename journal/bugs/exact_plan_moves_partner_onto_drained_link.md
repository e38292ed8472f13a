# exact_plan_moves_partner_onto_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** An `exact` plan listed no tunnel, and a diverse one stayed down.
- **Cause:** The model let a partner move onto a drained link.
- **Fix:** A partner may keep its drained links, and enter no other.
- **Test:** `Predictions.CutMovesNoPartnerOntoADrainedLink` in tests/scenarios/steering/predictions_test.cc.
