# config_check_misses_outage_of_moved_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an edit of the hosts file that moved a router, `config check` said that no tunnel goes down. The rollout then stopped that router.
- **Cause:** The command read only the topology.
- **Fix:** `config generate` records the location of its hosts file in `plan.json`. `config check` reads that file, computes the next plan, and names the tunnels whose active paths touch a router that changes its machine. The manual says to drain it. An option `--hosts` was rejected, since the documented command would still have given the wrong answer.
- **Cost:** `plan.json` has the new field `hosts_file`, which earlier releases ignore. Until the first `config generate` of this release, `config check` says that it has not checked the hosts file.
- **Test:** `test_config_check_names_the_tunnels_of_a_router_that_moves` in tests/lab/test_deployment.py.
