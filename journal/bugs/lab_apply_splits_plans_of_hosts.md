# lab_apply_splits_plans_of_hosts
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one router killed, `lab apply` wrote different plans on the hosts of a lab.
- **Cause:** Each host kept its own silent routers out of new replica sets.
- **Fix:** Only a lab with one host does that.
- **Test:** `test_hosts_agree_on_the_plan_while_a_router_is_killed` in tests/lab/test_lab_hosts.py.
