# added_replica_during_move_blocks_rollout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One rollout added a fourth router and gave another a new address. The others refused their files for good, and had no quorum.
- **Cause:** A router adds no replica while another is disconnected, and only the refused file had that one's address.
- **Fix:** A router that refuses a valid file takes the address of each disconnected peer from it, and then offers both values of `tls_group`. The next reload succeeds.
  A check in `config generate` could not foresee every such refusal. Cost: a refused file can change those two values, unless all peers are connected.
- **Test:** `test_refused_file_reconnects_the_replica_that_it_needs` in tests/lab/test_regeneration.py.
