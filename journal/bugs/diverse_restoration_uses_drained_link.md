# diverse_restoration_uses_drained_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A diverse tunnel was restored onto a drained link, although its partner could have made room elsewhere.
- **Cause:** The first search allowed drained links, so the move of the partner was never tried.
- **Fix:** A search that finds only a drained path first tries to move a partner.
- **Test:** `DrainedPartners.RestorationMovesItsPartnerRatherThanUseADrainedLink` in `tests/scenarios/steering/diverse_partner_test.cc`.
