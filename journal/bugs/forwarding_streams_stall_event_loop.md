# forwarding_streams_stall_event_loop
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** 240 admin streams follow the forwarding events of a repair of 20,000 tunnels.
- **Symptom:** the API takes over 600 ms for a ping. The routing is not delayed.
- **Cause:** each step of a request waited behind one slice of every admin stream.
- **Fix:** admin streams share one turn, as read-only connections do. The slowest ping then took 29 ms, against 27 ms without streams.
- **Test:** `Listener.StreamsOfAdminsShareOneTurnAgainstARequest`.
