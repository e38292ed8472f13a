# restart_with_slow_dns_takes_tunnels_down
Status: fixed
- **Found by:** A model, on real processes.
- **Symptom:** With a dead first name server, a restart lost the links that had host names.
- **Cause:** The new program looked up its neighbors, its replicas and `api.listen` while its adjacencies waited.
- **Fix:** Until a name is resolved, both ends dial the address of the previous connection, and the API takes the address of its inherited socket.
- **Test:** `test_a_silent_name_server_delays_no_reconnection` and `Dialer.RepeatsTheAddressOfARestartWhileItResolvesTheName` fail without the fix.
