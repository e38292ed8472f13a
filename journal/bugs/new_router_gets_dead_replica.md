# new_router_gets_dead_replica
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A new router got a dead replica, and never became ready.
- **Cause:** The placement prefers the router with the fewest copies, and no router was asked before an addition.
- **Fix:** They are asked, and a silent one is chosen last. An addition costs one API timeout if the network is out of reach.
- **Test:** `test_new_router_gets_no_dead_replica` in tests/lab/test_regeneration.py.
