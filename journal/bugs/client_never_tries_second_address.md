# client_never_tries_second_address
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** If the first address of a host name dropped packets, no command reached the host's routers.
- **Cause:** The client tried one address at a time, and the first attempt used up the call's timeout.
- **Fix:** The attempts start 250 ms apart and overlap, and the first connection wins. Cost: each new connection to such a host takes 250 ms longer.
- **Test:** `StaggeredConnect` in tests/unit/client/staggered_connector_test.cc. It tests the new class, so only the tester's script was seen failing before.
