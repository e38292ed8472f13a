# drain_moves_lower_priority_first
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Priority 7 took the only spare room, and priority 0 stayed on the drained link.
- **Cause:** A tunnel that could not leave an earlier drain waited for its next retry, and the delay of lower priorities came from records that lacked a new tunnel.
- **Fix:** A new drain retries every tunnel, and head-ends ask the owners of the drained links for the reserved priorities. Cost: one round trip before the first move below priority 0.
- **Test:** `DrainOrders.CountAPriorityThatIsNotAdvertisedYet` and `DrainOrders.IncludeATunnelThatCannotLeaveAnEarlierDrain` in `tests/scenarios/steering/moves_test.cc`.
