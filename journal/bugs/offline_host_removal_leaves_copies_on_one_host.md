# offline_host_removal_leaves_copies_on_one_host
Status: open
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** While no router answers, 60 routers go from 6 hosts to 5: 18 then have two copies on one host, and 8 a majority of their replicas. After a
  second run to 4 hosts, 33 share a host, 18 have such a majority, and 4 have three copies there, whose loss can lose a write. The command says that
  the copies can be spread better; two further rollouts did that. 0.2.0 spread all copies at once.
- **Cause:** The fixes of `undeployed_network_needs_data_loss_consent` and `offline_machine_removal_blocks_restarted_routers` postpone the replacement of
  replicas. The hosts of moved routers are chosen without regard to their replica sets.
- **Fix:** Replacing replicas as 0.2.0 did abandons three copies, or makes restarted routers refuse their files. A search found a safe and perfect result
  only if the first removal knows the second: see [deployment-consent.md](../deployment-consent.md#a-network-that-never-ran). Not tried: choosing each moved
  router's host by its replica sets, which would lower the numbers. Before the first deployment, generate into an empty directory.
- **Test:** `tests/known_issues/scripts/offline_host_removal_leaves_copies_on_one_host.py`, expected to fail.
