# forwarder_misses_cleared_flow_tables
Status: fixed
- **Found by:** a reviewer (a model), on `e08d964e`, in `ovs-vswitchd.conf.db(5)`.
- **Trigger:** `ovs-vsctl set-fail-mode`, the first `set-controller`, `del-controller` or `ovs-ofctl del-flows` on a bridge whose forwarder runs.
- **Symptom:** the bridge drops the traffic of all existing tunnels until the forwarder or the switch restarts. The tunnels read `up`, and the forwarder still acknowledges.
- **Cause:** Open vSwitch clears its flow tables on these commands, but keeps the management connection. The forwarder sent all flows only to a new connection, and after a change of the ports.
- **Fix:** the default flow of table 0 asks for `OFPT_FLOW_REMOVED`, and that message makes the forwarder send all flows. The flow lacks the forwarder's cookie, or each replacement would cause the next.
  Sending all flows with each lease was rejected, since it costs a whole table every 5 s. A [flow monitor](../switch-verification.md) has since replaced this.
- **Test:** `test_the_bridge_is_resynchronized_after_the_switch_clears_its_flows` in tests/lab/test_forwarding.py, with `set-fail-mode` and `del-flows`.
