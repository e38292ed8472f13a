# deleted_prefix_flow_misdelivers_for_good
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Also covers:** `switch_hot_restart_restores_stale_flows`, `restored_flows_overwrite_forwarder`, `forwarder_keeps_earlier_flows`, `forwarder_misses_deleted_flow`.
- **Trigger:** another program deletes, changes, adds or restores flows in the tables 0 to 3. `ovs-ctl restart` does so routinely.
- **Symptom:** packets follow a shorter prefix into another tunnel, or are dropped or flooded, until the flow changes again. The tunnels read up.
- **Cause:** the forwarder never read the switch. It noticed only the removal of one marker flow, and deleted only flows with its cookie.
- **Fix:** it follows a flow monitor, keeps a copy of what the switch holds, and corrects each difference. It compares the flow counts before each lease. [The design](../switch-verification.md) has the options.
- **Test:** `test_each_switch_equals_its_table_or_is_reported_after_random_faults`, `test_a_burst_of_foreign_flows_that_pauses_the_monitor_is_removed`, `FlowReconcilerTest.CorrectsOnlyTheFlowsThatDiffer`.
- **Cost:** the forwarder needs the flow monitors of OpenFlow 1.4, which were tested on Open vSwitch 3.1 and which old releases lack. It deletes foreign flows in its tables. Between a foreign change and its correction, packets can still go wrong for one round trip to the forwarder.
