# restart_of_all_routers_leaves_tunnels_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a restart of all routers of a nearly full network, tunnels that had been up stayed down.
- **Cause:** A tunnel whose last path was not advertised yet searched at once, and took bandwidth from the last paths of other head-ends. An early reoptimization did the same.
- **Fix:** After a start or the return of a link, down tunnels try only their last paths until no link has returned for 1.25 s, and for at most 3 s. Reoptimization waits likewise. Cost: a down tunnel that needs another path than its last one returns that much later, and the move back to a repaired link starts after 1.25 s in place of 0.4 s.
- **Test:** `SharedConduit.TunnelsReturnAlthoughAllRoutersStartOneByOne` in `tests/scenarios/restoration/outage_test.cc`.
