# undeployed_network_needs_data_loss_consent
Status: fixed, at the cost of `offline_host_removal_leaves_copies_on_one_host`
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** Before any deployment, removing a second host in a second run needed `--accept-data-loss`.
- **Cause:** Since the fix of `two_offline_runs_abandon_copies_without_consent`, every earlier plan may be in force. The first removal also replaced a
  replica of each moved router whose new host had a copy. That optional replacement, and the two removed hosts, made three abandoned copies.
- **Fix:** If no router answers, a log with a moved copy gets no optional replacement. Cost: its copies may share a host until the next rollout, which the
  command asks for. `copies_on_one_host` also expects a perfect spread after both runs, which needs groups of four routers: see
  [deployment-consent.md](../deployment-consent.md#a-network-that-never-ran).
- **Test:** `test_two_hosts_are_removed_in_two_runs_while_no_router_answers` and `test_copies_are_spread_again_after_two_hosts_are_removed` in
  tests/lab/test_regeneration.py.
