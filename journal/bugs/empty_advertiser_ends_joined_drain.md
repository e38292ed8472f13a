# empty_advertiser_ends_joined_drain
Status: fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** A link that had joined a drained SRLG lost the drain when a router that had saved it returned on an empty disk, and waited for its replicas.
- **Cause:** A reachable router that did not advertise the drain was proof of an `undrain`.
- **Fix:** Until it has caught up, a router with SRLGs advertises a reserved drain ID, and proves nothing. That covers an old disk too, and 0.3.0 ignores the ID.
  Cost: at most one more topology record for each start of such a router. A router of 0.3.0 does not advertise the ID.
- **Test:** `JoinedSrlg.StaysDrainedWhileARouterThatSavedTheDrainCatchesUpOnAnEmptyDisk`.
