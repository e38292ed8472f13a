# connection_limit_locks_forwarder_out
Status: fixed. It also covers `memory_limit_refuses_table_to_forwarder`
- **Found by:** a tester (a model), with real packets. 0.3.0 has both.
- **Symptom:** With 300 admin requests in progress, a router closed and then refused its own forwarder's connections. A resized tunnel lost its packets for 17 to 27 s, and at the lease's end all tunnels did.
  Six large batches likewise kept the table from a restarted forwarder.
- **Cause:** The forwarder shared the admins' connections and memory, and its stream was displaced first.
- **Fix:** An admin's calls of `/v1/forwarding` and of its events have 16 further connections, with their own 16 MiB. Any other request on such a connection needs an ordinary one.
- **Test:** `Listener.CriticalCallsHaveReservedConnections` and `CriticalCallsHaveTheirOwnMemory`. Both cases then lost no packet.
