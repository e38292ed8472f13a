# router_drain_wait_misses_claim
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain router --wait` returned 0 while a transit setup was preempting one of that router's own tunnels. The tunnel then came up through the drained router. `85f90f3` does the same.
- **Cause:** The command read only reservations, and a claim is none yet.
- **Fix:** `GET /v1/links` has the optional field `claims`, which the command counts too. Refusing the claim was rejected, since victims on later links may already be down.
- **Test:** `DrainAdmission.LinkListsATransitSetupThatHoldsOnlyAClaim` in `tests/scenarios/steering/drain_admission_test.cc`, for the field. `test_drain_of_a_router_counts_a_transit_setup_that_holds_only_a_claim` in tests/lab/test_drains.py, for the command.
