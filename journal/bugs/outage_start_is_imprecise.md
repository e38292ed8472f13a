# outage_start_is_imprecise
Status: open
- **Found by:** a model's review of the journal.
- **Symptom:** Up to 5 s before a head-end's crash, and up to 1.9 s before a failure that neither end of its link reports, count as down although the tunnel may have worked. A link end's clock that is ahead by less than the notice's delay shortens an outage.
- **Cause:** An outage starts at the last heartbeat or evidence, and the time until the true failure is not stored as unknown.
- **Not tried:** The session already knows when the neighbors last heard the router, so the time from the heartbeat until then could be an unknown period of each tunnel. The promise that an outage starts no later than its failure, and the checkers, would have to count such periods.
- **Test:** `tests/known_issues/scripts/outage_start_is_imprecise.py`. `Availability.AgreesWithTheSimulatorUnderRandomFaults` allows those two bounds.
