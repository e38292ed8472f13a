# offline_machine_removal_blocks_restarted_routers
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A dead machine was given up while all others were off. They started with their old files, refused the new ones, and stayed not ready.
- **Cause:** The run replaced moved replicas to spread the copies. A router that waits for such a replica refuses its removal, and so never learns its new address.
- **Fix:** If no router answers, a log with a moved copy gets no optional replacement. Cost: its copies may share a host until the next rollout.
- **Test:** `test_routers_that_restart_accept_an_offline_removal_of_a_dead_host` in tests/lab/test_regeneration.py.
