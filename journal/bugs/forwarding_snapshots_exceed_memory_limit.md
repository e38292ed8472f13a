# forwarding_snapshots_exceed_memory_limit
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** 60 slow clients read a table of 4,000 tunnels with 64 prefixes each.
- **Symptom:** the router grows by 253 MiB, although the limit is 16 MiB.
- **Cause:** a snapshot counted the size of its elements without what they own.
- **Fix:** it counts their vectors and strings, also for the database, the routes and the reservations. The router then grew by 17 MiB.
- **Test:** `Endpoints.ThePrefixesOfTheForwardingTableCountAsMemory`.
