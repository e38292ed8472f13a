# gate_passes_with_old_peer_addresses
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Hosts got new names, and the rollouts missed another host. The gate passed. Once the old names were withdrawn, that host had no links and no quorum.
- **Cause:** The gate compared no address of a link or a replica.
- **Fix:** The status has the optional `peer_address_digest`, which the gate compares. Cost: a peer's address that is edited only on the host fails the gate.
  A router's own `listen` addresses and `data_directory` are not compared.
- **Test:** `test_gate_names_a_router_with_an_outdated_address_of_a_peer` in tests/lab/test_regeneration.py.
