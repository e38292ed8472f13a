# dead_forwarder_drops_traffic_without_alert
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Also covers:** `dead_forwarder_drops_traffic_of_up_tunnels`.
- **Trigger:** a forwarder dies and stays dead.
- **Symptom:** after 30 s its switch drops everything. The tunnels read up, `check` passes, no alert fires, and availability reads 100%.
- **Cause:** an idle forwarder made no call that the router could miss.
- **Fix:** the forwarder reports each verification. The router remembers that it has a switch, and shows a missing report in its status, `check`, an alarm, a metric and an alert. Its topology record carries the gap, and head-ends count that time of their tunnels as unknown. [The design](../switch-verification.md) has the options.
- **Test:** `Forwarding.SwitchIsUnverifiedWhileItsForwarderIsSilent`, `Forwarding.RouterExpectsItsForwarderAfterACrashUntilTheSwitchIsRemoved`, `Forwarding.TimeOnAnUnverifiedSwitchIsRecordedAlsoForAPathThatWasLeft`, `OutageStoreTest.TimeOnUnverifiedSwitchesIsUnknownUnlessItIsAnOutage`, and the rule tests of the alert.
- **Cost:** one call every 5 s, an added field of the topology record, and an added table of the outage file, which 0.3.0 ignores. A router that has lost its disk, or whose forwarder is of 0.3.0, expects no report until the first. Only `check` then notices a missing forwarder.
