# status_and_tunnel_list_ignore_unlisted_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With an inventory that lacks a router, `status` and `tunnel list --state down` gave an all-clear, and `tunnel delete NAME` deleted one of two tunnels of that name.
- **Cause:** Only the commands that read the links compared the neighbors with the inventory.
- **Fix:** `status`, `tunnel list`, `tunnel reoptimize`, `events` and the lookup of a short name ask for the links too, name each unlisted neighbor, and exit with 1. Cost: a second call to each router. An overloaded router postpones that call and is not asked again, so a neighbor of such routers alone stays unnoticed. `events --follow` names them at its start.
- **Test:** `test_lists_and_short_names_notice_a_router_that_the_inventory_lacks` in tests/lab/test_incomplete_view.py.
