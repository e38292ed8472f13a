# forwarder_misses_port_with_long_name
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a link and its port have a name of over 15 bytes.
- **Symptom:** the traffic is dropped, and the log says that the port does not exist.
- **Cause:** OpenFlow truncates the names of ports.
- **Fix:** the log and the router's status state the limit and the remedy. Matching the first 15 bytes was rejected, since it can select another link's port. Two ports with one truncated name count as missing.
- **Test:** `SwitchProgrammerTest.PortsWithOneTruncatedNameAreNotUsed`.
