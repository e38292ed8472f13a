# offline_host_removal_leaves_copies_on_one_host
Status: open for two copies on one host, which are reported. Three need consent
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** While no router answers, 60 routers go from 6 hosts to 5, and then to 4. Their copies share hosts until the further rollouts that the
  command asks for. 0.2.0 spread all copies at once.
- **Cause:** The fixes of `undeployed_network_needs_data_loss_consent` and `offline_machine_removal_blocks_restarted_routers` postpone the replacement of replicas.
  They stay, because the old bugs were worse: 6 of 8 routers answered 503 for good, and the operator was told to accept data loss. Two copies on
  one host lose nothing with that host, and the command and `check` name them.
- **Fix:** In part. Such a run chooses each displaced router's host by its replica sets, whatever the weights. And a first plan with at least five hosts, and
  two routers a host, puts the routers in groups of four that are each other's replicas. A displaced member then fits on any host without its group, so no
  replica is replaced and the consent rules are untouched. `copies_on_one_host` passes.

  | 60 routers on 5 hosts; on 4 | Sharing a host | With a majority of their replicas on one | With three copies on one | Routers a host |
  | --- | --- | --- | --- | --- |
  | Hosts chosen by neighbors | 18; 33 | 8; 18 | 0; 4 | 12; 15 |
  | By replica sets | 12; 32 | 0; 8 | 0; 0 | 10 to 18; 10 to 20 |
  | By replica sets, in groups | 0; 0 | 0; 0 | 0; 0 | 12; 15 |

  With 61, 62, 63, 64 and 600 routers, 1, 2, 0, 0 and 0 share a host on four (before: 31, 29, 34, 31, 320). Cost: failures are less often harmful, but then
  to more logs. Two dead members stop the writes of both others, and three lost disks of one group can affect four logs.
- **Second fix:** A router that fits in no group took any replicas, and so tied groups together: a tester, a model, saw 2 of 5 groups share a host with the weights 4, 1, 1, 1, 1.
  It now takes the set of a group's member on its own host, so its log has that group's hosts. A displaced router also leaves a balanced host if that separates all copies of its logs.

  | Routers, weights, removed hosts | Logs with a shared host: before | With the sets alone | With both |
  | --- | --- | --- | --- |
  | 61, 62 and 63; six equal; two | 1, 2, 0 | 1, 2, 1 | 0, 0, 0 |
  | 40; 4, 1, 1, 1, 1; the first, second or last | 5, 22, 9 | 4, 1, 1 | 0, 0, 0 |
  | 60; 3, 2, 1, 1, 1, 1; the first two, or the last and third | 6, 2 | 2, 0 | 4, 0 |

  The most copies that one router stores did not change.
- **Consent:** Only three copies on one host can lose a write with it. A run that newly causes that first tries the hosts that the replica sets suggest, also while
  routers answer, and otherwise needs `--accept-data-loss`. So does `router replace-replica`. A network that never had a second host is exempt, and so is a log that already has three there.
- **Two copies can still share a host:** Plans of earlier releases, plans with fewer than two routers a host, routers that are added later, and groups that later replacements have dissolved. No choice of hosts helps a displaced
  router whose logs have copies on every remaining host. Only a replacement would, and a restarted owner refuses that while a replica moves. See
  [deployment-consent.md](../deployment-consent.md#a-network-that-never-ran).
- **Test:** `test_removal_of_two_hosts_while_no_router_answers_keeps_the_copies_apart` and `test_removal_of_hosts_while_no_router_answers_leaves_no_three_copies_on_one`
  in tests/lab/test_regeneration.py. `test_three_copies_on_one_host_need_consent` covers the consent, and `test_offline_removal_from_hosts_of_unequal_weights_keeps_the_copies_apart` the second fix.
  `tests/known_issues/scripts/offline_host_removal_leaves_copies_on_one_host.py` shows the rest.
