# dashboard_ignores_unlisted_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dashboard showed green, unmarked totals although a router that the inventory lacks had a down tunnel.
- **Cause:** The page took the routers only from the inventory.
- **Fix:** Each neighbor that the inventory lacks counts as a router that cannot be read.
- **Test:** `test_a_router_that_the_inventory_lacks_makes_the_totals_incomplete` in tests/lab/test_dashboard_faults.py.
