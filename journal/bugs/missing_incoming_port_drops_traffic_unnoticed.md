# missing_incoming_port_drops_traffic_unnoticed
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A transit or tail-end bridge lacks the port on which a tunnel arrives. All of the tunnel's packets are dropped, while `check` passes and the availability reads 100%.
- **Cause:** An entry names only its outgoing link, and the forwarder does not compare the router's links with the ports.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/missing_incoming_port_drops_traffic_unnoticed.py`.
