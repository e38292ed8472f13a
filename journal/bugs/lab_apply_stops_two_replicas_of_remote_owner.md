# lab_apply_stops_two_replicas_of_remote_owner
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** On several hosts, `lab apply` stopped two removed replicas of a router whose own host had not applied the change yet, which left it without its quorum.
- **Cause:** Each host replaces only the replicas of its own routers before it stops the removed ones.
- **Fix:** It also waits, for up to 30 s, until each router of another host keeps a quorum without them. Otherwise it fails, and names the host that must go first.
- **Test:** `test_removed_replicas_run_until_their_remote_owner_has_replaced_them` in tests/lab/test_lab_hosts.py.
