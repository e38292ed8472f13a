# lab_apply_waits_for_new_replica_of_later_host
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Run on one host after the other, `lab apply` waited 30 s and failed on each host before that of a new router, without naming the cause.
- **Cause:** It waits until each new replica has caught up, and only the new router's own host starts it.
- **Fix:** A new router joins a replica set last. If it is the only member that is missing, and its host has not started it, the command goes on:
  the owner has its quorum, and completes the change by itself. Cost: that copy may be unfinished when the last command returns.
- **With two such routers** the change would cost the owner its quorum, and no order of single runs may exist. So the owner keeps its replicas, and the command asks for a second run on that host.
  Only an owner that also loses a replica must still wait.
- **Test:** `test_a_router_is_added_on_its_own_host_last` and `test_replicas_that_later_hosts_have_yet_to_start_are_postponed` in tests/lab/test_lab_hosts.py.
