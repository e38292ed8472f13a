# dry_run_refuses_link_that_saved_partner_leaves
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a saved pair of which one tunnel takes the full link that the other leaves. The real run applied it.
- **Cause:** A preview gives neither row the bandwidth that the other releases.
- **Fix:** The dry run admits both if, in its model, one can go first and leave the other a path.
- **Test:** `test_a_dry_run_gives_one_tunnel_of_a_pair_the_bandwidth_that_the_other_leaves` in tests/lab/test_command_answers.py.
