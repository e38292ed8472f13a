# offline_host_removal_leaves_copies_on_one_host
Status: open for two copies on one host
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** While no router answers, 60 routers go from 6 hosts to 5, and then to 4. Their copies share hosts until the further rollouts that the
  command asks for. 0.2.0 spread all copies at once.
- **Cause:** The fixes of `undeployed_network_needs_data_loss_consent` and `offline_machine_removal_blocks_restarted_routers` postpone the replacement of replicas.
  They stay, because the old bugs were worse: 6 of 8 routers answered 503 for good, and the operator was told to accept data loss. Two copies on
  one host lose nothing with that host, and the command and `check` name them.
- **Fix:** In part. Such a run now chooses each displaced router's host by its replica sets. Cost: the hosts then had 10 to 20 routers each, not 15.

  | Routers on 5 hosts; on 4 | Sharing a host | With a majority of their replicas on one | With three copies on one |
  | --- | --- | --- | --- |
  | Hosts chosen by neighbors | 18; 33 | 8; 18 | 0; 4 |
  | By replica sets | 12; 32 | 0; 8 | 0; 0 |

  A search found a safe and perfect result only if the first removal knows the second: see
  [deployment-consent.md](../deployment-consent.md#a-network-that-never-ran). Before the first deployment, generate into an empty directory.
- **Test:** `test_removal_of_hosts_while_no_router_answers_leaves_no_three_copies_on_one` in tests/lab/test_regeneration.py.
  `tests/known_issues/scripts/offline_host_removal_leaves_copies_on_one_host.py` is expected to fail.
