# overloaded_router_refuses_table_to_forwarder
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a forwarder starts, or misses events, while its router sheds load.
- **Symptom:** it never gets the table, so the switch's lease ends.
- **Cause:** `GET /v1/forwarding` was shed like any snapshot.
- **Fix:** an admin gets it despite a lack of time. The memory limit still applies.
- **Test:** `Endpoints.LoadSheddingSparesObservationAndRemedies`.
