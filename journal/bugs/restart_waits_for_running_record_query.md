# restart_waits_for_running_record_query
Status: fixed
- **Found by:** A model, on real processes. It also covers `record_query_during_restart_loses_adjacency`, `record_query_interrupts_graceful_restart` and `restart_waits_for_disk`.
- **Symptom:** A restart during a long report took 2.7 s instead of 0.12, and lost the adjacencies. A read-only token sufficed.
- **Cause:** Between the export and the next program, the old one destroyed its record service and its HTTP server. That joined the threads of a running query and of a batch's parser, and wrote a last pass of outages, which could wait for the disk.
- **Fix:** The old program destroys nothing, since `execve` ends its threads. The pass that has the last tunnel event is written before the router counts as ready, while it still sends keepalives.
- **Cost:** A disk that completes no pass makes the restart give up after 8 s.
- **Test:** `test_a_running_query_gets_503_and_delays_nothing` fails without the fix.
