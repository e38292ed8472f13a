# lab_apply_on_several_hosts_keeps_removed_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a router's own host had applied its removal, `lab apply` failed for good on the other hosts.
- **Cause:** It replaced the obsolete replicas in the order of their names, and a router refuses to remove a connected replica while another is disconnected.
- **Fix:** A disconnected replica goes first.
- **Test:** `test_a_router_is_removed_on_its_own_host_first` in tests/lab/test_lab_hosts.py.
