# drain_moves_lower_priority_first_on_long_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A near tunnel of priority 7 took the detour before a distant one of priority 0.
- **Cause:** Each priority had 200 ms, less than the round trip to the distant head-end.
- **Fix:** The interval grows by a round trip across the network, up to 2.4 s for all priorities together. Cost: drains take that much longer.
- **Test:** `DrainOrders.AllowForADistantHeadEnd` in `tests/scenarios/steering/moves_test.cc`.
