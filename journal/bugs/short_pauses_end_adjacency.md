# short_pauses_end_adjacency
Status: open
- **Found by:** a model that repeated the script of [late_transit_routers_tear_down_working_lsps](late_transit_routers_tear_down_working_lsps.md).
- **Symptom:** 49 routers of a chain on three cores run for 30 ms in every 200 ms (SIGSTOP and SIGCONT), for 40 s. One or two adjacencies ended in 4 of 6 runs, and none in 6 runs of 0.3.0.
- **Cause:** Not traced. The likely cause is that leases between punctual [liveness threads](../liveness-thread.md) have no grace.
- **Tried:** Nothing yet.
- **Test:** None yet.
