# stale_inventory_prunes_other_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With an old inventory, `apply --prune` deleted a tunnel of the router that had taken over a retired one's ports.
- **Cause:** No request named its router.
- **Fix:** See `command_deletes_tunnel_of_other_router`.
- **Test:** `test_a_call_does_not_act_on_another_router_at_its_address` in `tests/lab/test_request_delivery.py`.
