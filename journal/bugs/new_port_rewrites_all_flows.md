# new_port_rewrites_all_flows
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a port that no link uses is added to the bridge.
- **Symptom:** the forwarder deletes and adds every flow in one bundle, which stalls the switch.
- **Cause:** each change of the ports replaced all flows.
- **Fix:** it sends only the flows that differ from the switch's.
- **Test:** `SwitchProgrammerTest.UnrelatedPortChangesNoFlow`, `test_a_new_port_and_a_new_forwarder_rewrite_no_flow`.
