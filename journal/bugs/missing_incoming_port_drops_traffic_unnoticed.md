# missing_incoming_port_drops_traffic_unnoticed
Status: fixed
- **Found by:** a tester (a model), with real packets.
- **Trigger:** a bridge lacks the port on which a tunnel arrives.
- **Symptom:** every packet is dropped, while `check` passes and availability reads 100%.
- **Cause:** an entry names only its outgoing link, so the forwarder cannot know which other ports are needed.
- **Fix:** each report lists the links with a working port, and the router compares them with the links on which it has hops. Adding the incoming link to the entries was rejected, since each repair would then change more of them.
- **Test:** `test_a_missing_port_on_which_a_tunnel_arrives_is_reported`.
