# bypass_link_hides_unapplied_router_removal
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One run replaced a router by a link between its neighbors, and was never installed. The next one undid that while the router was down,
  and gave it a new generation without consent, which erased its tunnels.
- **Cause:** The removal counted as rolled out because the neighbors had the expected number of links.
- **Fix:** `config generate` also reads each router's links. A link to a router that the plan lacks, or no answer, shows an incomplete rollout. Cost: a second request to each router.
- **Test:** `test_link_that_takes_the_place_of_a_removed_router_proves_no_rollout` in tests/lab/test_regeneration.py.
