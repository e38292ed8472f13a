# replica_failure_during_retirement_blocks_rollout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One replica of a router died while another was being retired. `replace-replica` then wrote a file that the router refused for good.
- **Cause:** After a refusal the command starts from the running set, but did not if that had a retired router. So the file removed two replicas.
- **Fix:** It takes the retired router's address from the plan's record of it. The gate fails until the next `config generate` has replaced that replica too.
- **Test:** `test_replica_that_fails_during_a_retirement_is_replaced_first` in tests/lab/test_regeneration.py.
