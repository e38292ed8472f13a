# link_removal_during_move_blocks_rollout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One rollout removed a link and moved the router on the only other path. The link's ends refused their files for good.
- **Cause:** The tunnel could not move, since only the refused file had the address of that router.
- **Fix:** That of `added_replica_during_move_blocks_rollout`.
- **Test:** `test_refused_file_has_the_address_of_a_link_that_is_down` in tests/lab/test_daemon.py.
