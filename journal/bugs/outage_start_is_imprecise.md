# outage_start_is_imprecise
Status: fixed
- **Found by:** a model's review of the journal.
- **Symptom:** Up to 5 s before a head-end's crash, and up to 1.9 s before a failure that neither end of its link reports, count as down although the tunnel may have worked. A link end's clock that is ahead by less than the notice's delay shortens an outage.
- **Cause:** An outage starts at the last heartbeat or evidence, and the time until the true failure is not stored as unknown.
- **Fix:** The outage of a head-end starts when its neighbors last heard it, or else 5 s after its last heartbeat. A failure that no report dates starts at its notice, or at the expiry of the evidence. The time before either is an unknown period of the tunnel.
- **Limits:** A tunnel that came up less than 0.1 s before the crash, or 0.4 s amid failures, stays in its outage. A silent cut counts from the link's last keepalive until the repair of the tunnel, even if the cut ended sooner. A clock that is ahead by less than the notice's delay still shortens an outage by that much.
- **Cost:** One more row for each tunnel and crash. Restoration does no more work.
- **Test:** `Availability.AgreesWithTheSimulatorUnderRandomFaults` allowed only a silent cut's 0.45 s, and [now none](crash_outage_starts_before_crash.md). Also `OutageStoreTest.TimeFromTheLastHeartbeatUntilTheNeighborsLostTheRouterIsUnknown` and `OutageRecords.TimeBeforeAFailureThatOnlyWrongClocksDateIsUnknown`.
