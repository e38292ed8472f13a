# tls_group_change_deadlocks_replica_change
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One rollout changed `tls_group` and a replica. Another replica restarted first, and the owner refused its file for good.
- **Cause:** Only the refused file had the group with which that replica could connect.
- **Fix:** That of `added_replica_during_move_blocks_rollout`.
- **Test:** `test_refused_file_reconnects_the_replica_that_it_needs` in tests/lab/test_regeneration.py.
