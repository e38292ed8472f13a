# down_tunnels_starve_requests_under_churn
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With 19,000 down tunnels and 100 ledger changes a second, requests got 503 and a tunnel with a free path stayed down.
- **Cause:** Each change queued all blocked restorations again, ahead of everything else in a strictly ordered queue.
- **Fix:** Freed bandwidth wakes no tunnel that would lack a path in an empty network. After 256 steps, woken restorations take turns, and leave every other step to other setups. Cost: the interval between wake-ups grows by 5 µs for each blocked setup.
- **Test:** `LargeHeadEnd.FreedBandwidthWakesNoTunnelThatAConstraintBlocks` and `LargeHeadEnd.BlockedRestorationsStarveNoRequest` in `tests/scenarios/overload/large_head_end_test.cc`.
