# interrupted_network_id_adoption_blocks_start
Status: fixed
- **Found by:** a developer, a model, from a lead.
- **Symptom:** A router was killed during a reload that added `network_id` and replaced a replica, and went on with its previous settings. A later
  start of all routers with the new files left it not ready, and the advised `recover` dropped the writes in between.
- **Cause:** Only the new replica had stored the state with the `network_id`, which outranks every state without one.
- **Fix:** On a minority, such a state ranks by its position if a copy of the same origin is ahead of it. 400 random schedules, each with a kill after
  every step, had not reached this case: the own disk must be slow, and the retained replicas slower than the new one.
- **Test:** `NetworkIdThatReachedOnlyANewReplicaOutranksNoLaterWrite` in tests/unit/core/request_log/copy_identity_test.cc.
