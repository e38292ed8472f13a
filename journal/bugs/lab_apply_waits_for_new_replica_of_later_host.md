# lab_apply_waits_for_new_replica_of_later_host
Status: open
- **Found by:** the tester `lifecycle`, a model.
- **Symptom:** Run on one host after the other, `lab apply` waited 30 s and failed on each host before that of a new router, without naming the cause.
- **Cause:** It waits until each new replica has caught up, and only the new router's own host starts it.
- **Fix:** None. The wait stays: without it, the next step could remove a replica whose successor has no copy yet. The message names the cause, and docs/lab.md the order of the hosts.
- **Test:** tests/known_issues/scripts/lab_apply_waits_for_new_replica_of_later_host.py, an expected failure.
