# config_check_names_wrong_tunnel_of_pair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` named the primaries of diverse pairs, and their backups went down.
- **Cause:** It released either partner. A head-end reviews only the tunnel that has constraints.
- **Fix:** The prediction follows the head-end's rule.
- **Test:** `ChangePredictions.NameTheTunnelOfAPairThatHasTheConstraint` in tests/scenarios/steering/predictions_test.cc.
