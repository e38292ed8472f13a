# tunnel_stays_down_after_conduit_repair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the repair of a conduit, a tunnel that had been up before the cut stayed down.
- **Cause:** The links returned 35 ms apart, and the tunnels of a near head-end searched and took the first one.
- **Fix:** After a start or the return of a link, down tunnels try only their last paths until no link has returned for 1.25 s, and for at most 3 s. Reoptimization waits likewise. Cost: a down tunnel that needs another path than its last one returns that much later, and the move back to a repaired link starts after 1.25 s in place of 0.4 s. The last path also follows a planned route that fails, and an `unconfirmed` outage. Links that return further apart can still change the packing.
- **Test:** `SharedConduit.TunnelsReturnAlthoughItsLinksReturnOneByOne` in `tests/scenarios/restoration/outage_test.cc`.
