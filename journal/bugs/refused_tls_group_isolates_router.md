# refused_tls_group_isolates_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one neighbor dead, a router refused a file with another `tls_group`. After a restart it reached none of its peers.
- **Cause:** The fix of `tls_group_change_deadlocks_replica_change` replaced the group for all peers.
- **Fix:** The router offers the refused group after the kept one.
- **Test:** `test_tls_group_of_a_refused_file_does_not_replace_the_kept_one` in tests/lab/test_daemon.py.
