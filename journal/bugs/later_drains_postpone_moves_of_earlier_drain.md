# later_drains_postpone_moves_of_earlier_drain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel of low priority stayed on a drained link while further drains were set elsewhere.
- **Cause:** Each drain restarted the delay of every tunnel.
- **Fix:** A tunnel that waits keeps its turn. The delay of all priorities together also leaves time for the last move to cross the network.
- **Test:** `DrainOrders.DoNotStartAgainForATunnelThatAlreadyWaits` in `tests/scenarios/steering/moves_test.cc`.
