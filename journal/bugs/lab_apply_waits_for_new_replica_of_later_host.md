# lab_apply_waits_for_new_replica_of_later_host
Status: open for a router that lacks two caught-up replicas of its new set
- **Found by:** a tester, a model.
- **Symptom:** Run on one host after the other, `lab apply` waited 30 s and failed on each host before that of a new router, without naming the cause.
- **Cause:** It waits until each new replica has caught up, and only the new router's own host starts it.
- **Fix:** In part. A new router joins a replica set last. If it is the only member that is missing, and its host has not started it, the command goes on:
  the owner has its quorum, and completes the change by itself. Cost: that copy may be unfinished when the last command returns.
- **Open:** With two such routers the wait stays, and its message names the cause. An owner takes one replacement at a time, so the second cannot be handed
  to it before the first has started. If two hosts need each other's new routers in that way, no order of single runs exists.
- **Test:** `test_a_router_is_added_on_its_own_host_last` in tests/lab/test_lab_hosts.py. tests/known_issues/scripts/lab_apply_waits_for_new_replica_of_later_host.py
  now adds two routers, and is expected to fail.
