# lab_up_skips_topology_comparison
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** In a network with writes, `lab up` succeeded after 10 s although the routers' topologies might differ.
- **Cause:** The deadline for links that are down also ended the comparison.
- **Fix:** Routers that are certainly in one partition must still have equal topology digests.
- **Test:** `TopologyAgreement.IsRequiredUnlessTheRoutersMayBePartitioned` in tests/unit/testbed/lab/topology_agreement_test.cc. No run on real processes has shown the bug.
